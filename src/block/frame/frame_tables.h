#pragma once

#include "block/codec/byte_stream.h"
#include "block/frame/frame.h"

// The byte layouts of a frame and a part. In all formats under src/block, integers are
// little-endian and unaligned, bit i of a bitmap is bit i % 8 of byte i / 8, and a section is a u32
// byte count followed by that many bytes.
//
// Frame, of at most 96 MiB:
//   u8       version: 2 if unsplit, 3 if split; 4 and 5 likewise, for a frame that completes a
//            window and has an invalid header. A split frame has at least one valid header.
//   u64      key_fingerprint; see batch_digest.h
//   u64      first_sequence, at most 2^63
//   u64      first_valid_offset, at most first_sequence
//   7 x u32  status_counts, at most 2^23 in total: valid, not IP, IPv6, truncated, malformed,
//            unsupported encapsulation, other
//   u32      batch_count, 1 to 65,536
//   ...      per batch: u32 header count (1 to 2^22) and a digest of 16 bytes
//   ...      per level-17 window that the frame completes: u32 sequence_end - first_sequence
//   ...      in versions 4 and 5, per such window: 6 x u32, the frame's invalid headers before its
//            end, by status
//   ...      unless split: one section per block (codec/block_reader.h) until they cover the valid
//            packets, and an optional volume (volume/volume_section.h)
//
// Part. The tile sets of a frame's parts are disjoint and cover all tiles.
//   u8       version: 2
//   u64      the frame's key_fingerprint
//   u64      the frame's first_valid_offset
//   u32      the frame's valid_count, 1 to 2^23
//   section  the lengths of the alternating runs of absent and present tiles, in LEB128, without
//            a final run of absent tiles. At least one tile is present.
//   ...      one section per block until they cover the frame's valid offsets, and an optional
//            volume of the part's tiles
//
// A block of a part may have no link. It is padded with zeros to link_count / 8 bytes if it is
// shorter, so decoding takes time and memory in proportion to the part's size.
//
// The tile of a link, in 32-bit arithmetic:
//   offset = ((rotate_right(source * 0x85EBCA6B, 15) + (destination >> 12)) * 0x9E3779B1) >> 20
//   tile = (destination * 2531 + offset) mod 4096
// The source, the first 20 bits of the destination and the tile thus determine the other 12 bits.
//
// A manifest record is the u8 version 0x81, a section with the split frame, and a section with the
// PartManifest of protocol/part.proto.
namespace trafmat {

// Appends everything that precedes the blocks of `frame`: the inverse of FrameView::parse.
void encode_frame_tables(const FrameView& frame, ByteWriter& writer);

// Appends everything that precedes the blocks of a part of `frame`: the inverse of PartView::parse.
void encode_part_header(const FrameView& frame, const TileSet& tiles, ByteWriter& writer);

}  // namespace trafmat
