#include "cli/input_sequence.h"

#include <algorithm>
#include <filesystem>

#include "cli/diagnostics.h"
#include "cli/input_options.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxFollowedReportCount = 1000;

bool is_caused_by_file(const Error& error) {
  return error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kConflict ||
         error.code == ErrorCode::kNotFound || error.code == ErrorCode::kTooLarge;
}

}  // namespace

Result<InputSequence> InputSequence::create(const std::vector<std::string>& names,
                                            const InputSettings& settings, bool follows) {
  InputSequence sequence;
  if (follows) {
    if (std::error_code ignored;
        names.size() != 1 || !std::filesystem::is_directory(names.front(), ignored)) {
      return make_error(ErrorCode::kInvalidArgument, "--follow requires one directory as INPUT");
    }
    sequence.follower_ = std::make_unique<DirectoryFollower>(names.front(), settings);
    if (const Status status = sequence.follower_->start_watching(); !status) {
      print_diagnostic(
          "warning: {}; a file that exists only between two listings is not stated as a loss\n",
          status.error().message);
    }
    return sequence;
  }
  TRAFMAT_ASSIGN(sequence.inputs_, resolve_inputs(names, settings));
  if (const auto live = std::ranges::find_if(sequence.inputs_, &Input::is_live);
      live != sequence.inputs_.end() && sequence.inputs_.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a live input, so it must be the only one",
                      live->name);
  }
  return sequence;
}

Status InputSequence::collect_inputs(
    InputCollector& collector,
    const std::function<Result<FeedWriterConfig>(const Input&)>& make_config,
    const InputCollector::Token& token, const StopFlag& stop) {
  const auto collect_next_input = [&](const Input& input) -> Status {
    if (!reports_.empty()) {
      print_input_warnings(reports_.back().input, reports_.back().statistics);
    }
    TRAFMAT_ASSIGN(FeedWriterConfig config, make_config(input));
    Status status = collector.collect_input(input, std::move(config), token);
    reports_.push_back(collector.get_status().current);
    reports_.back().input.listed_file.reset();  // Closes the file.
    reports_.back().input.listed_ids.reset();
    return status;
  };
  for (const Input& input : inputs_) {
    TRAFMAT_ASSIGN(const Input opened,
                   input.listed_timestamp ? open_directory_input(input) : Result<Input>(input));
    TRAFMAT_TRY(collect_next_input(opened));
    if (stop) {
      break;
    }
  }
  if (follower_) {
    TRAFMAT_ASSIGN(FeedWriterConfig config, make_config({}));
    config.defers_run_marker = true;
    TRAFMAT_TRY(collector.start_writer(std::move(config), token));
  }
  while (follower_) {
    TRAFMAT_ASSIGN(const std::optional<Input> input, follower_->wait_for_input(stop));
    if (!input) {
      const std::optional<Error> failure = collector.get_status().writer.failure;
      return failure ? Status(*failure) : Status{};
    }
    // Reading it as a damaged capture would reset the exporters' sequence numbers.
    if (is_incomplete_copy(*input) &&
        follower_->defer_input(make_error(ErrorCode::kInvalidArgument, "incomplete copy"))) {
      continue;
    }
    Status status = collect_next_input(*input);
    if (reports_.size() > kMaxFollowedReportCount) {
      reports_.pop_front();
    }
    if (status.ok() || (stop && !collector.get_status().writer.failure)) {
      continue;
    }
    // The errors of a file begin with its name.
    if (!is_caused_by_file(status.error()) || !status.error().message.starts_with(input->name)) {
      return status;
    }
    if (follower_->defer_input(status.error())) {
      continue;
    }
    print_diagnostic(
        "warning: {}; recording a loss of unknown size, and continuing with the next file\n",
        status.error().message);
    TRAFMAT_ASSIGN(FeedWriterConfig config, make_config(*input));
    TRAFMAT_TRY(collector.record_unread_packets(status.error(), std::move(config), token));
  }
  return {};
}

}  // namespace trafmat
