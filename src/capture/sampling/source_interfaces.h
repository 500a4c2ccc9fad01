#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "capture/sampling/sflow_sample.h"

namespace trafmat {

// Finds the interface to which each data source of one sFlow agent belongs. An agent can sample at
// a physical port, and report that port's link aggregate or subinterface as the input or output.
class SourceInterfaces {
 public:
  // Returns the input or output of `sample` at which it was taken, or kUnknownInterface.
  std::uint64_t record_sample(const FlowSampleHeader& sample);

  [[nodiscard]] bool has_several_sources() const { return sources_.size() > 1; }
  // Whether record_shared_traffic() can change a result of record_sample().
  [[nodiscard]] bool needs_comparison() const { return has_several_sources() && has_open_sources_; }

  // Records that `other_source_id` also samples the packets of `sample`. A packet passes one
  // member of each interface, so one of the two sources is at its input and one at its output.
  // Returns whether that changes the interface of either.
  bool record_shared_traffic(const FlowSampleHeader& sample, std::uint64_t other_source_id);

  void visit_fields(auto& archive) { archive(sources_, has_open_sources_); }

 private:
  struct Source {
    // Whether several interfaces are in all of its samples.
    [[nodiscard]] bool is_open() const { return first != 0 && second != 0; }
    [[nodiscard]] std::uint64_t get_interface() const {
      return is_open() ? assumed : first + second;
    }
    void visit_fields(auto& archive) { archive(first, second, assumed, origin); }

    // The interfaces that all of its samples have had. 0 stands for none.
    std::uint64_t first = 0;
    std::uint64_t second = 0;
    // While is_open(), either choice counts each packet once if all sources agree on it. They adopt
    // the choice with the lowest `origin`, which is the id of the source that made it.
    std::uint64_t assumed = 0;
    std::uint64_t origin = UINT64_MAX;
  };

  void update_open_sources();
  [[nodiscard]] bool is_own_source(std::uint64_t interface) const;

  boost::unordered_flat_map<std::uint64_t, Source> sources_;  // By ifIndex.
  bool has_open_sources_ = false;
};

}  // namespace trafmat
