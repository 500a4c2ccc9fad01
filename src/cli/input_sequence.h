#pragma once

#include <deque>
#include <string>
#include <vector>

#include "collector/input_collector.h"

namespace trafmat {

// The inputs of one run of `collect`: a list, or the files of a followed directory.
class InputSequence {
 public:
  static Result<InputSequence> create(const std::vector<std::string>& names,
                                      const InputSettings& settings, bool follows);

  // Whether only a signal ends the sequence.
  [[nodiscard]] bool is_live() const { return inputs_.empty() || inputs_.front().is_live(); }
  [[nodiscard]] bool has_stream() const;
  [[nodiscard]] std::vector<std::string> list_file_paths() const;

  // Passes each input to `collector`, prints its warnings, and waits for the acknowledgements. A
  // list ends at its first error.
  Status collect_inputs(InputCollector& collector, const StopFlag& stop);

  // For a followed directory, only the newest ones.
  [[nodiscard]] const std::deque<InputReport>& get_reports() const { return reports_; }

 private:
  Status collect_list(InputCollector& collector, const StopFlag& stop);
  void add_report(Input input, const InputOutcome& outcome);

  std::vector<Input> inputs_;  // Empty with followed_directory_.
  std::string followed_directory_;
  InputSettings settings_;
  std::deque<InputReport> reports_;
};

}  // namespace trafmat
