#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "capture/input_list.h"
#include "client/input_collector.h"

namespace trafmat {

// The inputs of one run of `collect`: a list, or the files of a followed directory.
class InputSequence {
 public:
  static Result<InputSequence> create(const std::vector<std::string>& names,
                                      const InputSettings& settings, bool follows);

  // Whether only a signal ends the sequence.
  [[nodiscard]] bool is_live() const { return follower_ || inputs_.front().is_live(); }

  // Calls `collect_input`, which must use `collector`, for each input, and prints the warnings of
  // all but the last. A list ends at its first error. A directory continues after a file that
  // cannot be used, and reads it again if it changes.
  Status collect_inputs(const InputCollector& collector,
                        const std::function<Status(const Input&)>& collect_input,
                        const StopFlag& stop);

  // For a directory, only the newest ones.
  [[nodiscard]] const std::deque<InputReport>& get_reports() const { return reports_; }

 private:
  std::vector<Input> inputs_;
  std::optional<DirectoryFollower> follower_;
  std::deque<InputReport> reports_;
};

}  // namespace trafmat
