#include <fmt/format.h>
#include <unistd.h>

#include "capture/files/hdrx_record.h"
#include "cli/command.h"
#include "common/file.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kHeadersPerWrite = 1 << 16;

struct GenerateOptions {
  std::uint64_t valid_packet_count = 0;
  std::uint64_t skipped_packet_count = 0;
  std::uint64_t seed = 0;
  FeedId feed = 0;
  std::string profile = "backbone";
  std::string format = "hdr";
};

template <typename Record>
Status write_records(const std::vector<Record>& records) {
  return write_all(STDOUT_FILENO, {reinterpret_cast<const std::uint8_t*>(records.data()),
                                   std::span(records).size_bytes()});
}

Status write_traffic(const GenerateOptions& options) {
  TRAFMAT_ASSIGN(const TrafficProfile profile, parse_traffic_profile(options.profile));
  if (isatty(STDOUT_FILENO) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the output is binary; redirect it to a file or a pipe");
  }
  const TrafficGenerator generator(options.seed, options.feed, profile);
  const std::uint64_t sequence_end =
      generator.find_sequence_end(options.skipped_packet_count + options.valid_packet_count);
  std::vector<PacketHeader> headers;
  for (std::uint64_t sequence = generator.find_sequence_end(options.skipped_packet_count);
       sequence < sequence_end; sequence += headers.size()) {
    headers.resize(std::min(kHeadersPerWrite, sequence_end - sequence));
    generator.generate_headers(sequence, headers);
    if (options.format == "hdr") {
      TRAFMAT_TRY(write_records(headers));
      continue;
    }
    std::vector<PacketDetails> details(headers.size());
    generator.generate_details(sequence, headers, DetailLevel::kServices, details);
    std::vector<HdrxRecord> records(headers.size());
    std::ranges::transform(headers, details, records.begin(), HdrxRecord::from_packet);
    TRAFMAT_TRY(write_records(records));
  }
  return {};
}

CommandAction configure_command(CLI::App& command) {
  const auto options = std::make_shared<GenerateOptions>();
  command.add_option("--packets", options->valid_packet_count, "Number of valid packets")
      ->check(CLI::Range(std::uint64_t{1}, std::uint64_t{1} << 50).description(""))
      ->required();
  command
      .add_option("--skip", options->skipped_packet_count, "Start after this many valid packets")
      ->check(CLI::Range(std::uint64_t{0}, std::uint64_t{1} << 50).description(""))
      ->capture_default_str();
  command.add_option("--seed", options->seed, "Seed of the traffic")->capture_default_str();
  command.add_option("--feed", options->feed, "The feed whose traffic to generate")
      ->capture_default_str();
  command
      .add_option("--profile", options->profile,
                  fmt::to_string(fmt::join(kTrafficProfileNames, ", ")))
      ->capture_default_str();
  command.add_option("--format", options->format, "hdr, or hdrx for lengths and ports")
      ->check(CLI::IsMember({"hdr", "hdrx"}).description(""))
      ->capture_default_str();
  return [options] { return write_traffic(*options); };
}

const CommandRegistration kRegistration(
    "generate",
    {"Write synthetic traffic to standard output as a .hdr or .hdrx stream",
     "  trafmat generate --packets 1048576 --profile scan > scan.hdr", &configure_command});

}  // namespace
}  // namespace trafmat
