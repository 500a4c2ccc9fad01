#include "cli/input_sequence.h"

#include <algorithm>
#include <filesystem>

#include "capture/sampling/sample_history.h"
#include "cli/diagnostics.h"
#include "cli/input_options.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxFollowedReportCount = 1000;

// The errors of a file begin with its name.
bool is_caused_by_file(const Error& error, const Input& input) {
  return error.message.starts_with(input.name) &&
         (error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kConflict ||
          error.code == ErrorCode::kNotFound || error.code == ErrorCode::kTooLarge);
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
    if (input.options.sample_history) {
      input.options.sample_history->set_has_pending_capture(
          follower_ ? follower_->has_pending_file() : input.has_successor);
    }
    Status status = collector.collect_input(input, std::move(config), token);
    reports_.push_back(collector.get_status().current);
    reports_.back().input.listed_file.reset();  // Closes the file.
    reports_.back().input.lost_capture.reset();
    reports_.back().input.listed_ids.reset();
    return status;
  };
  for (std::size_t index = 0; index < inputs_.size(); ++index) {
    TRAFMAT_ASSIGN(const Input opened, open_next_input(std::span(inputs_).subspan(index)));
    TRAFMAT_TRY(collect_next_input(opened));
    if (stop) {
      break;
    }
  }
  if (!follower_) {
    return {};
  }
  const auto record_loss = [&](const Input& input, const Error& error) -> Status {
    print_diagnostic("warning: {}; recording a loss of unknown size{}\n", error.message,
                     stop ? "" : ", and continuing with the next file");
    TRAFMAT_ASSIGN(FeedWriterConfig config, make_config(input));
    return collector.record_unread_packets(error, std::move(config), token);
  };
  // Every file must be listed before the writer's first message shows that the collector runs.
  follower_->start_listing();
  TRAFMAT_ASSIGN(FeedWriterConfig config, make_config({}));
  config.defers_run_marker = true;
  TRAFMAT_TRY(collector.start_writer(std::move(config), token));
  bool is_interrupted = false;
  while (true) {
    TRAFMAT_ASSIGN(const std::optional<Input> input, follower_->wait_for_input(stop));
    if (!input) {
      break;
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
    if (stop && !input->open_error && !collector.get_status().writer.failure) {
      is_interrupted = !status.ok() || reports_.back().statistics.progress.value_or(0) < 1;
      break;
    }
    if (status.ok()) {
      continue;
    }
    if (!is_caused_by_file(status.error(), *input)) {
      return status;
    }
    if (follower_->defer_input(status.error())) {
      continue;
    }
    TRAFMAT_TRY(record_loss(*input, status.error()));
  }
  if (const std::optional<Error> failure = collector.get_status().writer.failure) {
    return *failure;
  }
  for (const Input& input : follower_->take_lost_inputs(is_interrupted)) {
    // It succeeds if an earlier run has sent the file.
    if (const Status status = collect_next_input(input); !status.ok()) {
      TRAFMAT_TRY(is_caused_by_file(status.error(), input) ? record_loss(input, status.error())
                                                           : status);
    }
  }
  return {};
}

}  // namespace trafmat
