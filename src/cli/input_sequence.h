#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "capture/directory_follower.h"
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

  // Passes each input to `collector`, and prints the warnings of all but the last. A list ends at
  // its first error. A directory records a file that cannot be used as a loss, continues, and reads
  // that file again if it changes.
  Status collect_inputs(InputCollector& collector,
                        const std::function<Result<FeedWriterConfig>(const Input&)>& make_config,
                        const InputCollector::Token& token, const StopFlag& stop);

  // For a directory, only the newest ones.
  [[nodiscard]] const std::deque<InputReport>& get_reports() const { return reports_; }

 private:
  std::vector<Input> inputs_;
  std::unique_ptr<DirectoryFollower> follower_;
  std::deque<InputReport> reports_;
};

}  // namespace trafmat
