#include "capture/sampling/source_interfaces.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMaxSourceCount = std::size_t{1} << 14;

bool is_interface_index(std::uint64_t value) {
  return FlowSampleHeader::is_port(value) && value <= UINT32_MAX;
}

}  // namespace

std::uint64_t SourceInterfaces::record_sample(const FlowSampleHeader& sample) {
  const std::uint64_t id = sample.counters.source_id;
  if (!is_interface_index(id) || (sources_.size() >= kMaxSourceCount && !sources_.contains(id))) {
    return FlowSampleHeader::kUnknownInterface;
  }
  if (id == sample.input || id == sample.output) [[likely]] {
    if (std::exchange(sources_[id], {.first = id}).is_open()) [[unlikely]] {
      update_open_sources();
    }
    return id;
  }
  if (is_interface_index(sample.input) && is_interface_index(sample.output) &&
      sample.input != sample.output) {
    const auto [entry, is_new] = sources_.try_emplace(id, Source{sample.input, sample.output});
    Source& source = entry->second;
    const bool was_open = !is_new && source.is_open();
    for (std::uint64_t* interface : {&source.first, &source.second}) {
      const bool is_in_sample = *interface == sample.input || *interface == sample.output;
      *interface = is_in_sample || *interface == id ? *interface : 0;
    }
    if (was_open != source.is_open()) {
      update_open_sources();
    }
    if (const bool has_input_source = is_own_source(sample.input);
        !source.is_open() && has_input_source != is_own_source(sample.output)) {
      return has_input_source ? sample.output : sample.input;
    }
  }
  // An agent's only source can stand for the whole device.
  const auto entry = sources_.size() > 1 ? sources_.find(id) : sources_.end();
  return entry != sources_.end() ? entry->second.get_interface()
                                 : FlowSampleHeader::kUnknownInterface;
}

bool SourceInterfaces::record_shared_traffic(const FlowSampleHeader& sample,
                                             std::uint64_t other_source_id) {
  const auto own = sources_.find(sample.counters.source_id);
  const auto other = sources_.find(other_source_id);
  if (own == sources_.end() || other == sources_.end()) {
    return false;
  }
  if (other->second.is_open() && other->second.assumed == 0 && own->second.get_interface() == 0) {
    other->second.assumed = sample.input;
    other->second.origin = other_source_id;
  }
  const auto get_origin = [](const Source& source) { return source.is_open() ? source.origin : 0; };
  Source* leader = &other->second;
  Source* follower = &own->second;
  if (get_origin(*follower) < get_origin(*leader)) {
    std::swap(leader, follower);
  }
  const std::uint64_t interface = leader->get_interface();
  if (!follower->is_open() || (interface != sample.input && interface != sample.output)) {
    return false;
  }
  follower->origin = get_origin(*leader);
  const std::uint64_t opposite = interface == sample.input ? sample.output : sample.input;
  return std::exchange(follower->assumed, opposite) != opposite;
}

void SourceInterfaces::update_open_sources() {
  has_open_sources_ =
      std::ranges::any_of(sources_, [](const auto& entry) { return entry.second.is_open(); });
}

bool SourceInterfaces::is_own_source(std::uint64_t interface) const {
  const auto entry = sources_.find(interface);
  return entry != sources_.end() && entry->second.first == interface;
}

}  // namespace trafmat
