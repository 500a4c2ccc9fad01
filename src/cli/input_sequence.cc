#include "cli/input_sequence.h"

#include <algorithm>
#include <filesystem>
#include <functional>

#include "capture/input_list.h"
#include "cli/collect_progress.h"
#include "cli/diagnostics.h"
#include "collector/follow/directory_follower.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxFollowedReportCount = 1000;

}  // namespace

Result<InputSequence> InputSequence::create(const std::vector<std::string>& names,
                                            const InputSettings& settings, bool follows) {
  InputSequence sequence;
  if (follows) {
    if (std::error_code ignored;
        names.size() != 1 || !std::filesystem::is_directory(names.front(), ignored)) {
      return make_error(ErrorCode::kInvalidArgument, "--follow requires one directory as INPUT");
    }
    sequence.followed_directory_ = names.front();
    sequence.settings_ = settings;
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

bool InputSequence::has_stream() const {
  return !std::ranges::all_of(inputs_, &Input::is_regular_file);
}

std::vector<std::string> InputSequence::list_file_paths() const {
  std::vector<std::string> paths;
  for (const Input& input : inputs_) {
    if (input.kind == InputKind::kFile) {
      paths.push_back(input.name);
    }
  }
  return paths;
}

Status InputSequence::collect_inputs(InputCollector& collector, const StopFlag& stop) {
  if (inputs_.empty()) {
    return follow_directory(
        followed_directory_, settings_, collector, stop,
        {.on_warning = [](const std::string& text) { print_diagnostic("warning: {}\n", text); },
         .on_input = std::bind_front(&InputSequence::add_report, this)});
  }
  Status status = collect_list(collector, stop);
  // The packets before an input's error count. A failure of the writer takes precedence.
  TRAFMAT_TRY(collector.flush());
  return status;
}

Status InputSequence::collect_list(InputCollector& collector, const StopFlag& stop) {
  for (std::size_t index = 0; index < inputs_.size() && !stop; ++index) {
    TRAFMAT_ASSIGN(const Input input, open_next_input(std::span(inputs_).subspan(index)));
    TRAFMAT_ASSIGN(const InputOutcome outcome, input.is_regular_file()
                                                   ? collector.collect_file(input)
                                                   : collector.collect_stream(input));
    add_report(input, outcome);
    if (outcome.error) {
      return *outcome.error;
    }
  }
  return stop ? Status{} : collector.finish_samples();
}

void InputSequence::add_report(Input input, const InputOutcome& outcome) {
  input.listed_file.reset();  // Closes the file.
  input.may_grow = nullptr;
  CollectProgress::print_input_warnings(reports_.emplace_back(std::move(input), outcome));
  if (inputs_.empty() && reports_.size() > kMaxFollowedReportCount) {
    reports_.pop_front();
  }
}

}  // namespace trafmat
