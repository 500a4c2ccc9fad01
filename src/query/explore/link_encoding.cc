#include "query/explore/link_encoding.h"

#include <fmt/compile.h>

#include <array>
#include <boost/json/serialize.hpp>
#include <cstdint>
#include <cstring>

#include "common/check.h"

namespace trafmat {
namespace {

constexpr std::size_t kTableColumnWidth = 17;

struct LinksFileHeader {
  std::array<char, 8> magic = {'T', 'R', 'A', 'F', 'L', 'I', 'N', 'K'};
  std::uint32_t version = 1;
  std::uint32_t description_bytes = 0;
  std::uint64_t link_count = 0;
};

struct alignas(8) OctetText {
  std::array<char, 4> characters;  // The digits and a period.
  std::uint8_t length;
};

constexpr std::array<OctetText, 256> kOctetTexts = [] {
  std::array<OctetText, 256> texts{};
  for (int octet = 0; octet < 256; ++octet) {
    OctetText& text = texts[octet];
    for (const int divisor : {100, 10, 1}) {
      if (octet >= divisor || divisor == 1) {
        text.characters[text.length++] = static_cast<char>('0' + octet / divisor % 10);
      }
    }
    text.characters[text.length++] = '.';
  }
  return texts;
}();

// Overwrites up to three bytes after the returned end.
char* write_dotted_quad(char* output, std::uint32_t address) {
  for (int shift = 24; shift >= 0; shift -= 8) {
    const OctetText& text = kOctetTexts[address >> shift & 0xFF];
    store_unaligned(output, text.characters);
    output += text.length;
  }
  return output - 1;
}

char* write_text(char* output, std::string_view text) {
  return output + text.copy(output, text.size());
}

char* write_csv_record(char* output, LinkKey key, std::uint64_t count) {
  output = write_text(write_dotted_quad(output, get_source(key)), ",");
  output = write_dotted_quad(output, get_destination(key));
  return fmt::format_to(output, FMT_COMPILE(",{}\n"), count);
}

char* write_table_record(char* output, LinkKey key, std::uint64_t count) {
  for (const std::uint32_t address : {get_source(key), get_destination(key)}) {
    std::memset(write_dotted_quad(output, address), ' ', kTableColumnWidth);
    output += kTableColumnWidth;
  }
  return fmt::format_to(output, FMT_COMPILE("{}\n"), count);
}

char* write_json_record(char* output, LinkKey key, std::uint64_t count) {
  output = write_dotted_quad(write_text(output, ",\n{\"source\":\""), get_source(key));
  output = write_dotted_quad(write_text(output, R"(","destination":")"), get_destination(key));
  return fmt::format_to(write_text(output, R"(","packets":)"), FMT_COMPILE("{}}}"), count);
}

char* write_mtx_record(char* output, LinkKey key, std::uint64_t count) {
  return fmt::format_to(output, FMT_COMPILE("{} {} {}\n"), std::uint64_t{get_source(key)} + 1,
                        std::uint64_t{get_destination(key)} + 1, count);
}

char* write_links_record(char* output, LinkKey key, std::uint64_t count) {
  return write_binary(write_binary(write_binary(output, get_source(key)), get_destination(key)),
                      count);
}

// Extends the record of the same format.
char* write_record_with_bytes(ExportFormat format, char* output, LinkKey key, std::uint64_t count,
                              std::uint64_t byte_count) {
  switch (format) {
    case ExportFormat::kCsv:
      return fmt::format_to(write_csv_record(output, key, count) - 1, FMT_COMPILE(",{}\n"),
                            byte_count);
    case ExportFormat::kTable: {
      char* const end = write_table_record(output, key, count) - 1;
      char* const column = std::max(end + 1, output + (3 * kTableColumnWidth));
      std::fill(end, column, ' ');
      return fmt::format_to(column, FMT_COMPILE("{}\n"), byte_count);
    }
    case ExportFormat::kJson:
      return fmt::format_to(write_json_record(output, key, count) - 1,
                            FMT_COMPILE(",\"bytes\":{}}}"), byte_count);
    case ExportFormat::kMtx:
      return write_mtx_record(output, key, byte_count);
    default:
      return write_binary(write_links_record(output, key, count), byte_count);
  }
}

// The template parameter lets the compiler inline the record writer.
template <auto kWriteRecord>
EncodedLinks encode_links_with(std::span<const LayerPtr> layers, std::size_t max_record_bytes) {
  return encode_links(layers, max_record_bytes,
                      [](auto... arguments) { return kWriteRecord(arguments...); });
}

std::string encode_links_header(std::uint64_t link_count, std::string description, bool has_bytes) {
  description.resize(round_up(description.size(), 8), ' ');
  std::string header(sizeof(LinksFileHeader), '\0');
  store_unaligned(header.data(), LinksFileHeader{.version = has_bytes ? 2U : 1U,
                                                 .description_bytes =
                                                     static_cast<std::uint32_t>(description.size()),
                                                 .link_count = link_count});
  return header + description;
}

EncodedLinks encode_packet_records(ExportFormat format, std::span<const LayerPtr> layers) {
  constexpr std::size_t kMaxLineBytes = 2 * kTableColumnWidth + 21;
  switch (format) {
    case ExportFormat::kCsv:
      return encode_links_with<write_csv_record>(layers, kMaxLineBytes);
    case ExportFormat::kTable:
      return encode_links_with<write_table_record>(layers, kMaxLineBytes);
    case ExportFormat::kMtx:
      return encode_links_with<write_mtx_record>(layers, kMaxLineBytes);
    case ExportFormat::kLinks:
      return encode_links_with<write_links_record>(layers, 16);
    default:
      TRAFMAT_CHECK(format == ExportFormat::kJson);
  }
  return encode_links_with<write_json_record>(layers, kMaxLinkRecordBytes);
}

}  // namespace

std::string encode_header(ExportFormat format, const LinkTotals& totals,
                          boost::json::object description) {
  description["valid_packets"] = totals.packet_count;
  description["unique_links"] = totals.link_count;
  const bool has_bytes = description.contains("valid_bytes");
  std::string description_text = boost::json::serialize(description);
  switch (format) {
    case ExportFormat::kCsv:
      return has_bytes ? "source,destination,packets,bytes\n" : "source,destination,packets\n";
    case ExportFormat::kTable:
      return fmt::format(
          "{1:{0}}{2:{0}}{3}\n", kTableColumnWidth, "source", "destination",
          has_bytes ? fmt::format("{:{}}bytes", "packets", kTableColumnWidth) : "packets");
    case ExportFormat::kJson:
      description_text.pop_back();
      return description_text + R"(,"links":[)";
    case ExportFormat::kMtx:
      return fmt::format("%%MatrixMarket matrix coordinate integer general\n{0} {0} {1}\n",
                         std::uint64_t{1} << 32, totals.link_count);
    default:
      TRAFMAT_CHECK(format == ExportFormat::kLinks);
      return encode_links_header(totals.link_count, std::move(description_text), has_bytes);
  }
}

EncodedLinks encode_records(ExportFormat format, std::span<const LayerPtr> layers, bool is_first,
                            std::span<const std::uint64_t> byte_counts) {
  auto write_record = [format, next = byte_counts.data()](char* output, LinkKey key,
                                                          std::uint64_t count) mutable {
    return write_record_with_bytes(format, output, key, count, *next++);
  };
  EncodedLinks records = byte_counts.empty()
                             ? encode_packet_records(format, layers)
                             : encode_links(layers, kMaxLinkRecordBytes, write_record);
  if (format == ExportFormat::kJson && is_first && !records.bytes.empty()) {
    records.bytes = records.bytes.slice(1, records.bytes.size() - 1);  // Drops the comma.
  }
  return records;
}

std::string encode_footer(ExportFormat format) {
  return format == ExportFormat::kJson ? "\n]}\n" : "";
}

}  // namespace trafmat
