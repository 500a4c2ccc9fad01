#pragma once

#include "block/codec/byte_stream.h"
#include "block/frame/frame.h"

namespace trafmat {

// Appends everything that precedes the blocks of `frame`: the inverse of FrameView::parse.
void encode_frame_tables(const FrameView& frame, ByteWriter& writer);

// Appends everything that precedes the blocks of a part of `frame`: the inverse of PartView::parse.
void encode_part_header(const FrameView& frame, const TileSet& tiles, ByteWriter& writer);

}  // namespace trafmat
