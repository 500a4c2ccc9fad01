#include "collector/stream/record_chunk.h"

#include <zstd.h>

#include <numeric>
#include <utility>

#include "anonymize/authenticated_cipher.h"
#include "block/frame/frame.h"
#include "collector/writer/packed_headers.h"

namespace trafmat {
namespace {

constexpr int kCompressionLevel = 1;
// Exceeds kMaxChunkBytes and the largest read together.
constexpr std::uint64_t kMaxBatchesBytes = std::uint64_t{256} << 20;

void store_input(const Input& input, wire::RecordChunk& message) {
  message.set_name(input.name);
  message.set_kind(static_cast<std::uint32_t>(input.kind));
  message.set_format(static_cast<std::uint32_t>(input.format));
  message.set_decapsulates(input.options.decapsulates);
  message.set_mtu(input.options.mtu);
  message.set_sflow_direction(static_cast<std::uint32_t>(input.options.sflow_direction));
  message.set_ipfix_sampling_rate(input.options.ipfix_sampling_rate);
  if (input.options.sflow_excluded_ports) {
    message.set_excludes_sflow_ports(true);
    for (const auto& [address, interface_index] : *input.options.sflow_excluded_ports) {
      wire::RecordChunk::SflowPort& port = *message.add_sflow_excluded_ports();
      port.set_agent_address(&address, sizeof(address));
      port.set_interface_index(interface_index);
    }
  }
}

// Returns false if a value is out of range.
bool load_input(const wire::RecordChunk& message, Input& input) {
  if (message.kind() > static_cast<std::uint32_t>(InputKind::kUdpSocket) ||
      message.format() > static_cast<std::uint32_t>(InputFormat::kIpfix) ||
      message.sflow_direction() > static_cast<std::uint32_t>(SflowDirection::kBoth)) {
    return false;
  }
  input.name = message.name();
  input.kind = static_cast<InputKind>(message.kind());
  input.format = static_cast<InputFormat>(message.format());
  input.has_explicit_format = true;
  input.options.decapsulates = message.decapsulates();
  input.options.mtu = message.mtu();
  input.options.sflow_direction = static_cast<SflowDirection>(message.sflow_direction());
  input.options.ipfix_sampling_rate = message.ipfix_sampling_rate();
  std::set<SflowPort> ports;
  for (const wire::RecordChunk::SflowPort& port : message.sflow_excluded_ports()) {
    if (port.agent_address().size() != sizeof(IpAddress)) {
      return false;
    }
    ports.emplace(load_unaligned<IpAddress>(port.agent_address().data()), port.interface_index());
  }
  if (message.excludes_sflow_ports()) {
    input.options.sflow_excluded_ports = std::move(ports);
  }
  return true;
}

}  // namespace

std::string serialize_chunk(const RecordChunk& chunk) {
  wire::RecordChunk message;
  store_input(chunk.input, message);
  message.set_is_live(chunk.is_live);
  message.set_sampling_rate(chunk.sampling_rate);
  if (chunk.detail_level) {
    message.set_detail_level(static_cast<std::uint32_t>(*chunk.detail_level));
  }
  std::string batches;
  std::vector<PacketHeader> headers;
  std::vector<CapturedPacket> packets;
  for (const RecordBuffer& buffer : chunk.batches) {
    RecordBatch batch = buffer.expand_records(packets);
    message.add_header_counts(batch.headers.size());
    message.add_has_details(!batch.details.empty());
    const std::size_t offset = batches.size();
    if (batch.headers.empty()) {
      batches += buffer.get_bytes();
    } else {
      headers.insert(headers.end(), batch.headers.begin(), batch.headers.end());
      batch.headers = {};
      const DetailSpan details = std::exchange(batch.details, {});
      batches += RecordBuffer(batch, chunk.input.format, chunk.input.options).get_bytes();
      batches.append(reinterpret_cast<const char*>(details.data()), details.size_bytes());
    }
    message.add_batch_sizes(batches.size() - offset);
  }
  if (!headers.empty()) {
    for (const SharedBytes& attachment : pack_headers(headers)) {
      message.add_packed_headers(attachment.data(), attachment.size());
    }
  }
  std::string& compressed = *message.mutable_batches();
  compressed.resize(ZSTD_compressBound(batches.size()));
  const std::size_t size = ZSTD_compress(compressed.data(), compressed.size(), batches.data(),
                                         batches.size(), kCompressionLevel);
  TRAFMAT_CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  compressed.resize(size);
  return message.SerializeAsString();
}

Result<RecordChunk> parse_chunk(std::string_view bytes) {
  const Error corrupt =
      make_error(ErrorCode::kCorrupt, "{} bytes are no valid chunk of records", bytes.size());
  wire::RecordChunk message;
  RecordChunk chunk;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !load_input(message, chunk.input) ||
      message.detail_level() > static_cast<std::uint32_t>(DetailLevel::kServices) ||
      message.batch_sizes_size() != message.header_counts_size()) {
    return corrupt;
  }
  chunk.is_live = message.is_live();
  chunk.sampling_rate = message.sampling_rate();
  if (message.has_detail_level()) {
    chunk.detail_level = static_cast<DetailLevel>(message.detail_level());
  }
  const auto compute_sum = [](const auto& values) {
    return std::accumulate(values.begin(), values.end(), std::uint64_t{0});
  };
  const std::uint64_t byte_count = compute_sum(message.batch_sizes());
  const std::string& compressed = message.batches();
  if (byte_count > kMaxBatchesBytes ||
      ZSTD_getFrameContentSize(compressed.data(), compressed.size()) != byte_count) {
    return corrupt;
  }
  std::string batches(byte_count, '\0');
  if (ZSTD_decompress(batches.data(), batches.size(), compressed.data(), compressed.size()) !=
      batches.size()) {
    return corrupt;
  }
  std::vector<PacketHeader> headers;
  if (const std::uint64_t header_count = compute_sum(message.header_counts()); header_count != 0) {
    Attachments packed;
    for (std::string& attachment : *message.mutable_packed_headers()) {
      packed.push_back(SharedBytes::from_string(std::move(attachment)));
    }
    TRAFMAT_ASSIGN(headers, unpack_headers(packed, header_count, nullptr));
  }
  std::size_t offset = 0;
  std::span<const PacketHeader> remaining_headers = headers;
  std::vector<CapturedPacket> packets;
  for (int index = 0; index < message.batch_sizes_size(); ++index) {
    const bool has_details = index < message.has_details_size() && message.has_details(index);
    const std::size_t detail_count = has_details ? message.header_counts(index) : 0;
    if (detail_count * sizeof(PacketDetails) > message.batch_sizes(index)) {
      return corrupt;
    }
    const std::size_t size = message.batch_sizes(index) - (detail_count * sizeof(PacketDetails));
    TRAFMAT_ASSIGN(RecordBuffer buffer, RecordBuffer::parse_bytes(batches.substr(offset, size)));
    const DetailSpan details(reinterpret_cast<const PacketDetails*>(&batches[offset + size]),
                             detail_count);
    offset += message.batch_sizes(index);
    if (const std::size_t header_count = message.header_counts(index); header_count != 0) {
      RecordBatch batch = buffer.expand_records(packets);
      if (batch.get_record_count() != 0) {
        return corrupt;
      }
      batch.headers = remaining_headers.first(header_count);
      batch.details = details;
      remaining_headers = remaining_headers.subspan(header_count);
      buffer = RecordBuffer(batch, chunk.input.format, chunk.input.options);
    }
    chunk.batches.push_back(std::move(buffer));
  }
  return chunk;
}

wire::GroupDescriptor make_chunk_descriptor(std::uint64_t stream_id, std::uint64_t index,
                                            std::uint64_t source_begin, std::uint64_t source_end) {
  wire::GroupDescriptor descriptor;
  descriptor.set_form(wire::GroupDescriptor::RECORDS);
  descriptor.set_run(stream_id);
  descriptor.set_index(index);
  descriptor.set_header_count(source_end - source_begin);
  descriptor.mutable_extent()->set_stream_id(stream_id);
  descriptor.mutable_extent()->set_source_end(source_end);
  return descriptor;
}

Status write_chunk(Spool& spool, wire::GroupDescriptor descriptor, std::string_view bytes) {
  const SharedBytes message =
      SharedBytes::from_string(encrypt_message(spool.derive_chunk_key(descriptor.run()), bytes));
  descriptor.add_attachment_sizes(message.size());
  return spool.write_group(std::move(descriptor), {message});
}

Result<RecordChunk> read_chunk(const Spool& spool, const wire::GroupDescriptor& descriptor) {
  TRAFMAT_ASSIGN(const Attachments attachments, spool.read_group(descriptor));
  const std::optional<std::string> bytes =
      attachments.size() == 1 ? decrypt_message(spool.derive_chunk_key(descriptor.run()),
                                                as_string_view(attachments.front().span()))
                              : std::nullopt;
  if (!bytes) {
    return make_error(ErrorCode::kCorrupt, "chunk {:016x}-{:016x} in {} cannot be decrypted",
                      descriptor.run(), descriptor.index(), spool.get_directory().string());
  }
  return parse_chunk(*bytes);
}

}  // namespace trafmat
