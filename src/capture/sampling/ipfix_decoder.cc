#include <xxh_x86dispatch.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "capture/decoding/packet_decoder.h"
#include "capture/sampling/direction_filter.h"
#include "capture/sampling/exporter_runs.h"
#include "capture/sampling/exporter_table.h"
#include "capture/sampling/ipfix_rates.h"
#include "capture/sampling/ipfix_record.h"
#include "capture/sampling/ipfix_sequence.h"
#include "capture/sampling/sample_decoder.h"

namespace trafmat {
namespace {

constexpr std::uint16_t kVersion = 10;
constexpr std::uint16_t kTemplateSet = 2;
constexpr std::uint16_t kOptionsTemplateSet = 3;
constexpr std::uint16_t kMinDataSet = 256;
constexpr std::size_t kMessageHeaderBytes = 16;
constexpr std::size_t kSetHeaderBytes = 4;
// Limits the templates' fields and the rates of all exporters together.
constexpr std::size_t kMaxStateCount = std::size_t{1} << 22;
constexpr std::size_t kMaxScopeKeyCount = 64;  // Of one domain.
// Limits on the records of all exporters that wait for their rate. A domain with more scopes adds
// none beyond the second limit.
constexpr std::size_t kMaxHeldHeaderCount = std::size_t{1} << 20;
constexpr std::size_t kMaxScopedHeaderCount = std::size_t{1} << 18;
constexpr std::size_t kMaxHeldScopeCount = 4096;
constexpr std::int64_t kRateTimeoutSeconds = 900;
// Of the held records in a snapshot. Further ones are stored as a count, and become a loss.
constexpr std::size_t kMaxStoredRecordBytes = std::size_t{896} << 10;
// With more domains, a snapshot omits their ports until a second direction makes them matter.
constexpr std::size_t kMaxIngressDeviceCount = 1024;
// If messages are missing during a longer pause, templates and rates may have changed.
constexpr CaptureTime kMaxUnobservedPause = kRateTimeoutSeconds * kMicrosecondsPerSecond;
// An exporter can restart within so long a pause, and its new sequence can pass the former one.
constexpr CaptureTime kMinRestartDuration = kMicrosecondsPerSecond;
// The message that refutes an apparent restart may take this long.
constexpr CaptureTime kRestartTimeout = 60 * kMicrosecondsPerSecond;

constexpr DecodedPacket kUnsupportedHeader{
    {.status = static_cast<std::uint8_t>(HeaderStatus::kUnsupportedEncapsulation)}};

// Records of one scope whose rate is unknown.
struct HeldRecords {
  std::vector<DecodedPacket> headers;
  std::uint64_t record_count = 0;  // Includes those that exceeded a limit on `headers`.
  std::uint64_t stated_count = 0;  // Those for which an unknown loss has been stated.
};

// The state of a domain at one point of its sequence.
struct DomainRun {
  [[nodiscard]] std::optional<std::uint32_t> count_skipped(std::uint32_t number) const {
    return sequence.count_skipped(number);
  }
  [[nodiscard]] bool fills_open_gap(std::uint32_t number) const {
    return sequence.fills_open_gap(number);
  }

  // Returns a run with the templates and rates that are known to have applied at `time`.
  [[nodiscard]] DomainRun make_earlier_run(CaptureTime time) const {
    DomainRun run{templates, scope_keys};
    std::erase_if(run.templates,
                  [&](const auto& entry) { return entry.second.change_time > time; });
    if (rate_change_time <= time) {
      run.rates = rates;
      run.rate_change_time = rate_change_time;
    }
    return run;
  }

  // Takes from `other` the templates and rates that this run lacks.
  void merge_configuration(DomainRun& other) {
    templates.merge(other.templates);
    scope_keys.merge(other.scope_keys);
    rates.merge_from(other.rates);
  }

  void add_scope_keys(const IpfixTemplate& layout) {
    for (const IpfixTemplate::Field& field : layout.fields) {
      if (field.is_scope && !IpfixScope::is_common_element(field.key) &&
          scope_keys.size() < kMaxScopeKeyCount) {
        scope_keys.insert(field.key);
      }
    }
  }

  // Returns whether a data record of `layout` has an element of scope_keys that `scope` lacks.
  [[nodiscard]] bool has_further_scope(const IpfixTemplate& layout, const IpfixScope& scope) const {
    return !layout.is_options &&
           std::ranges::any_of(layout.fields, [&](const IpfixTemplate::Field& field) {
             return scope_keys.contains(field.key) && !scope.find_value(field.key);
           });
  }

  // In the unit of kMaxStateCount.
  [[nodiscard]] std::size_t count_elements() const {
    std::size_t count = rates.get_size();
    for (const auto& [id, layout] : templates) {
      count += layout.fields.size();
    }
    return count;
  }

  void visit_fields(auto& archive) {
    archive(templates, rates, rate_change_time, sequence);
    if constexpr (std::is_same_v<decltype(archive), SnapshotReader&>) {
      for (auto& [id, layout] : templates) {
        layout.measure_record();
        add_scope_keys(layout);
        archive.require_condition(layout.min_record_bytes != 0);
      }
    }
  }

  std::map<std::uint16_t, IpfixTemplate> templates;
  std::set<std::uint64_t> scope_keys;  // Of the options templates, except IpfixScope::common.
  IpfixRates rates;
  CaptureTime rate_change_time = 0;
  IpfixSequence sequence;
};

// One observation domain of one transport session, which includes the source port (RFC 7011,
// section 8.4).
struct Domain {
  [[nodiscard]] DomainRun& get_run() { return runs.get_current(); }
  [[nodiscard]] const DomainRun& get_run() const { return runs.get_current(); }
  // IpfixDecoder stores held_records.
  void visit_fields(auto& archive) {
    archive(last_use, id, runs, hold_start_time);
    archive.visit_extension([&] {
      archive(exporter_id, template_sequences, former_run, has_separate_numbers,
              has_unconfirmed_rate, has_unconfirmed_records);
    });
  }

  std::uint64_t last_use = 0;
  std::uint64_t id = 0;  // A hash of its key.
  ExporterRuns<DomainRun> runs;
  std::map<IpfixScope, HeldRecords> held_records;
  std::uint32_t hold_start_time = 0;  // The export time when held_records was last empty.
  bool is_restored = false;           // Whether an earlier process decoded its last message.
  std::uint64_t exporter_id = 0;      // Of its last record with a direction.
  // The sequence numbers of the messages with templates since the last one with data sets, by id.
  std::map<std::uint16_t, std::uint32_t> template_sequences;
  // The run before an apparent restart, until a message with packets confirms that. An exporter may
  // number its templates or options separately.
  std::optional<DomainRun> former_run;
  bool has_separate_numbers = false;  // Whether former_run has ever been restored.
  // Whether the exporter may have restarted unnoticed since its last options record, and whether
  // records have counted since.
  bool has_unconfirmed_rate = false;
  bool has_unconfirmed_records = false;
};

// A held packet in a snapshot.
struct StoredPacket {
  static constexpr std::uint8_t kHasDetails = 0x80;  // Never set in version 1.

  void visit_fields(auto& archive) {
    archive(source, destination, status);
    if ((status & kHasDetails) != 0) {
      archive(length, service);
    }
  }

  std::uint32_t source = 0;
  std::uint32_t destination = 0;
  std::uint8_t status = 0;
  std::uint32_t length = 0;
  ServiceKey service = kUnrecordedService;
};

// The index of a domain, a scope, HeldRecords::record_count and stated_count, and the headers.
using StoredRecords =
    std::tuple<std::size_t, IpfixScope, std::uint64_t, std::uint64_t, std::vector<StoredPacket>>;

// Calls `visit(set_id, set)` for each set, up to a malformed one. Returns whether there is none.
template <typename Visitor>
bool visit_sets(ByteSpan sets, Visitor visit) {
  for (PacketReader reader(sets); !reader.get_remaining().empty();) {
    const std::uint16_t set_id = reader.read_u16();
    const std::size_t set_bytes = reader.read_u16();
    PacketReader set(reader.read_bytes(std::max(set_bytes, kSetHeaderBytes) - kSetHeaderBytes));
    visit(set_id, set);
    if (set_bytes < kSetHeaderBytes || reader.is_overrun() || set.is_overrun()) {
      return false;
    }
  }
  return true;
}

// A snapshot without an extension has only these members of a field.
bool has_same_layout(const IpfixTemplate::Field& left, const IpfixTemplate::Field& right) {
  return left.element == right.element && left.length == right.length;
}

bool has_data_sets(ByteSpan sets) {
  bool has_data = false;
  visit_sets(sets,
             [&](std::uint16_t set_id, const PacketReader&) { has_data |= set_id >= kMinDataSet; });
  return has_data;
}

// Appends the held records of the domain with `index` to `stored`, and adds their size to `size`.
// Those whose scope needs the extension go to `extended`, and into the count without a scope.
void store_held_records(const Domain& domain, std::size_t index, std::vector<StoredRecords>& stored,
                        std::vector<StoredRecords>& extended, SnapshotWriter& size) {
  HeldRecords unscoped;
  for (const auto& [scope, held] : domain.held_records) {
    const bool is_omitted = size.get_size() >= kMaxStoredRecordBytes || scope == IpfixScope{};
    if (is_omitted || !scope.others.empty()) {
      unscoped.record_count += held.record_count;
      unscoped.stated_count += held.stated_count;
    }
    if (is_omitted) {
      continue;
    }
    StoredRecords& records =
        (scope.others.empty() ? stored : extended)
            .emplace_back(StoredRecords{index, scope, held.record_count, held.stated_count, {}});
    size(records);
    std::vector<StoredPacket>& packets = std::get<4>(records);
    while (packets.size() < held.headers.size() && size.get_size() < kMaxStoredRecordBytes) {
      const auto& [header, details] = held.headers[packets.size()];
      size(packets.emplace_back(
          StoredPacket{header.source, header.destination,
                       static_cast<std::uint8_t>(header.status | StoredPacket::kHasDetails),
                       details.length, details.service.get_key()}));
    }
  }
  if (unscoped.record_count != 0) {
    stored.push_back({index, {}, unscoped.record_count, unscoped.stated_count, {}});
  }
}

bool has_packet_records(ByteSpan sets, const Domain& domain) {
  bool has_records = false;
  visit_sets(sets, [&](std::uint16_t set_id, const PacketReader&) {
    const auto layout = domain.get_run().templates.find(set_id);
    has_records |= layout != domain.get_run().templates.end() && !layout->second.is_options;
  });
  return has_records;
}

bool has_options_template(const DomainRun& run, std::uint16_t id) {
  const auto layout = run.templates.find(id);
  return layout != run.templates.end() && layout->second.is_options;
}

// Requires Domain::former_run, whose templates apply where the current run has none.
bool has_only_configuration(ByteSpan sets, const Domain& domain) {
  bool has_other_sets = false;
  visit_sets(sets, [&](std::uint16_t set_id, const PacketReader&) {
    const DomainRun& run =
        domain.get_run().templates.contains(set_id) ? domain.get_run() : *domain.former_run;
    has_other_sets |= set_id >= kMinDataSet && !has_options_template(run, set_id);
  });
  return !has_other_sets;
}

class IpfixDecoder final : public SampleDecoder {
 public:
  explicit IpfixDecoder(const DecodeOptions& options)
      : decapsulates_(options.decapsulates),
        allows_unknown_rate_(options.allows_unknown_rate),
        default_rate_(options.ipfix_sampling_rate),
        period_(options.period),
        directions_(options.sflow_direction) {}

  [[nodiscard]] std::unique_ptr<SampleDecoder> clone() const override {
    return std::make_unique<IpfixDecoder>(*this);
  }

  void decode_datagram(const SampleDatagram& datagram, HeaderBatch& batch) override {
    PacketReader reader(datagram.bytes);
    const std::uint16_t version = reader.read_u16();
    const std::size_t message_bytes = reader.read_u16();
    IpfixSequence::Message message{.export_time = reader.read_u32(), .sequence = reader.read_u32()};
    const std::uint32_t domain_id = reader.read_u32();
    if (version != kVersion || reader.is_overrun() || message_bytes < kMessageHeaderBytes) {
      ignore_datagram(datagram);
      return;
    }
    const auto& [address, port] = datagram.sender;
    const std::optional<std::size_t> index =
        domains_.find_or_insert({address, port, domain_id}, kMaxExporterCount);
    if (!index) {
      ++statistics_.ignored_packet_count;
      ++loss_.unknown_loss_count;
      return;
    }
    const ByteSpan sets = reader.read_bytes(message_bytes - kMessageHeaderBytes);
    Domain& domain = domains_.get_states()[*index];
    if (domain.id == 0) {
      domain.id = XXH3_64bits_withSeed(address.data(), address.size(),
                                       std::uint64_t{port} << 32 | domain_id);
    }
    time_ = datagram.time;
    if (check_duplicate(datagram.bytes, sets, *index, batch)) {
      ++statistics_.duplicate_datagram_count;
      return;
    }
    domain.last_use = ++use_count_;
    // The rest of a fragmented message repeats its sequence number.
    if (datagram.decoded_bytes == 0) {
      select_run(message, sets, domain, batch);
    }
    sender_ = address;
    select_device(domain);
    if (std::int64_t{message.export_time} - domain.hold_start_time > kRateTimeoutSeconds) {
      release_held_records(domain, batch, /*is_final=*/true);
      expire_held_records(domain, batch);
    }
    if (domain.held_records.empty()) {
      domain.hold_start_time = message.export_time;
    }
    const bool is_well_formed =
        decode_sets(sets, datagram.bytes.first(datagram.decoded_bytes), domain, message, batch) &&
        !reader.is_overrun();
    count_datagram(datagram, !is_well_formed);
    if (std::exchange(has_rate_record_, false) && domain.has_unconfirmed_rate) {
      domain.has_unconfirmed_rate = domain.has_unconfirmed_records = false;
      has_configuration_change_ = true;
    }
    if (!domain.template_sequences.empty() && has_data_sets(sets)) {
      domain.template_sequences.clear();
    }
    if (domain.former_run && !has_only_configuration(sets, domain)) {
      domain.former_run.reset();
    }
    message.has_undecoded_records |= !is_well_formed;
    IpfixSequence& sequence = domain.get_run().sequence;
    has_configuration_change_ |= directions_.take_change();
    if ((sequence.has_open_gap() || sequence.may_skip_records(message.sequence)) &&
        (domain.get_run().rates.has_several_rates() ||
         (device_index_ && directions_.has_egress_records(*device_index_)))) {
      sequence.set_sample_weight(0);  // The missing records can have any rate or direction.
    }
    open_gap_count_ -= sequence.has_open_gap() ? 1 : 0;
    sequence.track_message(message, time_, statistics_, loss_);
    open_gap_count_ += sequence.has_open_gap() ? 1 : 0;
  }

  void close_gaps(CaptureTime end_time) override {
    for (Domain& domain : domains_.get_states()) {
      // The gap at an apparent restart is none if the former sequence continues.
      const CaptureTime delay = domain.former_run && end_time != UINT64_MAX ? kRestartTimeout : 0;
      if (!domain.former_run || !domain.has_separate_numbers) {
        close_domain_gaps(domain, end_time - std::min(end_time, delay));
      }
    }
  }

  // The held records remain, because a later command may read their rate.
  void finish_stream(HeaderBatch& batch) override {
    close_gaps(UINT64_MAX);
    directions_.finish_stream(statistics_, loss_);
    for (Domain& domain : domains_.get_states()) {
      release_held_records(domain, batch, /*is_final=*/true);
      if (counts_unknown_rate()) {
        expire_held_records(domain, batch);
      } else {
        state_held_records(domain);
      }
    }
  }

  void reset_sequences() override {
    for (Domain& domain : domains_.get_states()) {
      domain.get_run().sequence.reset_numbers();
    }
    open_gap_count_ = 0;
  }

  [[nodiscard]] bool has_held_samples() const override { return held_count_ != 0; }

  void discard_held_samples() override {
    for (Domain& domain : domains_.get_states()) {
      domain.held_records.clear();
    }
    held_count_ = statistics_.held_sample_count = 0;
  }

  Status take_refusal() override {
    const std::uint64_t count = std::exchange(unchecked_unknown_rate_count_, 0);
    if (count != 0 && !has_known_rate_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the IPFIX exporter stated no sampling rate for {} records; give it with "
                        "--ipfix-sampling-rate, which is 1 if every packet is exported",
                        count);
    }
    return {};
  }

  [[nodiscard]] std::vector<ExporterUse> list_exporter_uses() const override {
    std::vector<ExporterUse> uses;
    for (const Domain& domain : domains_.get_states()) {
      uses.push_back({domain.last_use, domain.runs.get_last_time()});
    }
    return uses;
  }

 private:
  std::vector<std::size_t> write_exporters(SnapshotWriter& writer,
                                           const SnapshotExtent& extent) const override {
    std::vector<std::size_t> new_indexes = domains_.write_to(writer, extent.min_use);
    std::vector<StoredRecords> stored;
    std::vector<StoredRecords> extended;
    SnapshotWriter size;
    for (std::size_t index = 0; index < new_indexes.size(); ++index) {
      if (new_indexes[index] != SIZE_MAX) {
        store_held_records(domains_.get_states()[index], new_indexes[index], stored, extended,
                           size);
      }
    }
    writer(stored);
    writer.visit_extension([&] {
      writer(extended);
      const bool has_devices =
          new_indexes.size() <= kMaxIngressDeviceCount || directions_.has_second_direction();
      directions_.write_to(writer, has_devices ? extent.min_use : UINT64_MAX,
                           extent.recent_count / 4);
    });
    return new_indexes;
  }

  std::size_t read_exporters(SnapshotReader& reader) override {
    domains_.read_from(reader);
    std::deque<Domain>& domains = domains_.get_states();
    for (Domain& domain : domains) {
      domain.is_restored = true;
      state_count_ += domain.get_run().count_elements();
      open_gap_count_ += domain.get_run().sequence.has_open_gap() ? 1 : 0;
    }
    std::vector<StoredRecords> stored;
    reader(stored);
    reader.visit_extension([&] {
      reader(stored);
      directions_.read_from(reader);
    });
    for (const auto& [index, scope, record_count, stated_count, headers] : stored) {
      reader.require_condition(index < domains.size() && headers.size() <= record_count &&
                               stated_count <= record_count);
      if (index < domains.size()) {
        HeldRecords& held = domains[index].held_records[scope] = {{}, record_count, stated_count};
        for (const StoredPacket& packet : headers) {
          const std::uint8_t status = packet.status & ~StoredPacket::kHasDetails;
          reader.require_condition(status < kHeaderStatusNames.size() &&
                                   packet.length <= kMaxPacketLength);
          held.headers.push_back({{packet.source, packet.destination, status},
                                  {packet.length, Service::from_key(packet.service)}});
        }
        if (scope.others.empty()) {
          held_count_ += record_count;
          statistics_.held_sample_count += record_count - stated_count;
          continue;
        }
        HeldRecords& unscoped = domains[index].held_records[{}];
        reader.require_condition(unscoped.record_count >= record_count &&
                                 unscoped.stated_count >= stated_count);
        unscoped.record_count -= record_count;
        unscoped.stated_count -= stated_count;
        if (unscoped.record_count == 0) {
          domains[index].held_records.erase(IpfixScope{});
        }
      }
    }
    return domains.size();
  }

  // The routers behind one relay or NAT address have different ports with the same numbers.
  void select_device(const Domain& domain) {
    const bool is_domain = domain.exporter_id == 0;
    device_index_ = directions_.find_device(DirectionFilter::make_ipfix_key(
        sender_, is_domain ? domain.id : domain.exporter_id, is_domain));
    if (device_index_) {
      directions_.record_use(*device_index_, use_count_);
    }
  }

  // Prepares `domain` for `message`.
  void select_run(const IpfixSequence::Message& message, ByteSpan sets, Domain& domain,
                  HeaderBatch& batch) {
    if (std::exchange(domain.is_restored, false)) {
      release_held_records(domain, batch);  // This process may have a default rate.
    }
    const CaptureTime previous_time = domain.runs.get_last_time();
    bool has_changed_run = false;
    DomainRun& run = domain.get_run();
    domain.runs.select_run(
        message.sequence, time_,
        [&] {
          close_domain_gaps(domain, UINT64_MAX);
          expire_held_records(domain, batch);
          state_count_ -= run.count_elements();
          has_changed_run = true;
        },
        [&](const DomainRun& later_run) { return later_run.make_earlier_run(time_); });
    if (has_changed_run) {
      state_count_ += run.count_elements();
      open_gap_count_ += run.sequence.has_open_gap() ? 1 : 0;
      has_configuration_change_ = true;
      domain.former_run.reset();
    } else if (domain.former_run && time_ <= previous_time + kMaxUnobservedPause &&
               domain.former_run->sequence.is_continued_by(message.sequence, run.sequence) &&
               // Undecoded samples with a former options template's id can reach the former number.
               !(run.sequence.has_open_gap() && has_data_sets(sets) &&
                 has_only_configuration(sets, domain))) {
      restore_former_run(domain);
    } else if (run.sequence.is_old_message(message) && has_packet_records(sets, domain)) {
      ++loss_.unknown_loss_count;
      if (run.sequence.is_restart(message, true)) {
        restart_run(message, domain, batch);
      }
    } else if (run.sequence.is_restart(message, has_data_sets(sets))) {
      restart_run(message, domain, batch);
    } else if (time_ > previous_time + kMaxUnobservedPause &&
               run.sequence.may_skip_records(message.sequence)) {
      // The messages that replaced the templates or rates may be among the missing ones.
      close_domain_gaps(domain, UINT64_MAX);
      domain.former_run.reset();
      domain.template_sequences.clear();
      discard_configuration(domain, batch);
    } else if (previous_time != 0 && time_ > previous_time + kMinRestartDuration &&
               run.sequence.may_skip_records(message.sequence)) {
      has_configuration_change_ |= !std::exchange(domain.has_unconfirmed_rate, true);
    }
  }

  void restart_run(const IpfixSequence::Message& message, Domain& domain, HeaderBatch& batch) {
    DomainRun& run = domain.get_run();
    // A message without records may have brought the new templates already.
    const bool keeps_configuration = run.sequence.is_continuous_restart(message);
    close_domain_gaps(domain, UINT64_MAX);
    if (!domain.former_run) {
      domain.former_run = run;
    }
    if (!keeps_configuration) {
      std::erase_if(domain.template_sequences,
                    [&](const auto& entry) { return entry.second > message.sequence; });
      discard_configuration(domain, batch);
    }
    run.sequence.restart_numbers(message.sequence);
  }

  // The templates and rates since the apparent restart take precedence.
  void restore_former_run(Domain& domain) {
    DomainRun former = std::exchange(domain.former_run, std::nullopt).value_or(DomainRun{});
    domain.has_separate_numbers = true;
    DomainRun& run = domain.get_run();
    state_count_ -= run.count_elements();
    run.merge_configuration(former);
    state_count_ += run.count_elements();
    open_gap_count_ -= run.sequence.has_open_gap() ? 1 : 0;
    run.sequence = std::move(former.sequence);
    has_configuration_change_ = true;
  }

  // Keeps the templates in Domain::template_sequences.
  void discard_configuration(Domain& domain, HeaderBatch& batch) {
    // A later rate need not be that of the held records. It may still come, so they are no refusal.
    const std::uint64_t unchecked_count = unchecked_unknown_rate_count_;
    expire_held_records(domain, batch);
    unchecked_unknown_rate_count_ = unchecked_count;
    domain.has_unconfirmed_rate = domain.has_unconfirmed_records = false;
    DomainRun& run = domain.get_run();
    state_count_ -= run.count_elements();
    std::erase_if(run.templates, [&](const auto& entry) {
      return !domain.template_sequences.contains(entry.first);
    });
    run = {.templates = std::move(run.templates), .sequence = std::move(run.sequence)};
    for (const auto& [id, layout] : run.templates) {
      run.add_scope_keys(layout);
    }
    state_count_ += run.count_elements();
    run.sequence.set_sample_weight(0);
    has_configuration_change_ = true;
  }

  // Returns whether `datagram` is a copy. If another sender delivered the original, both are relays
  // of one exporter, and share its state from now on.
  bool check_duplicate(ByteSpan datagram, ByteSpan sets, std::size_t index, HeaderBatch& batch) {
    const std::optional<std::size_t> original =
        recent_datagrams_.record_datagram(datagram, true, index);
    const std::size_t original_index = domains_.resolve_index(original.value_or(index));
    if (original_index == index) {
      return original.has_value();
    }
    Domain& domain = domains_.get_states()[index];
    Domain& target = domains_.get_states()[original_index];
    // Two exporters can send equal templates and options in the same second.
    if (!has_packet_records(sets, domain) && !has_packet_records(sets, target)) {
      return recent_datagrams_.record_datagram(datagram, true, index, domain.id).has_value();
    }
    close_domain_gaps(domain, UINT64_MAX);
    DomainRun& run = target.get_run();
    state_count_ -= run.count_elements() + domain.get_run().count_elements();
    run.merge_configuration(domain.get_run());
    state_count_ += run.count_elements();
    target.hold_start_time =
        target.held_records.empty() ? domain.hold_start_time : target.hold_start_time;
    for (const auto& [scope, held] : domain.held_records) {
      HeldRecords& merged = target.held_records[scope];
      std::ranges::copy(held.headers, std::back_inserter(merged.headers));
      merged.record_count += held.record_count;
      merged.stated_count += held.stated_count;
    }
    release_held_records(target, batch);
    domains_.replace_state(index, original_index);
    has_configuration_change_ = true;
    return true;
  }

  void close_domain_gaps(Domain& domain, CaptureTime end_time) {
    if (IpfixSequence& sequence = domain.get_run().sequence; sequence.has_open_gap()) {
      sequence.close_gaps(end_time, loss_);
      open_gap_count_ -= sequence.has_open_gap() ? 0 : 1;
    }
  }

  // Makes `message` describe the records that end after `decoded_part`. Returns whether `sets` is
  // well formed.
  bool decode_sets(ByteSpan sets, ByteSpan decoded_part, Domain& domain,
                   IpfixSequence::Message& message, HeaderBatch& batch) {
    return visit_sets(sets, [&](std::uint16_t set_id, PacketReader& set) {
      if (set_id == kTemplateSet || set_id == kOptionsTemplateSet) {
        read_templates(set, set_id == kOptionsTemplateSet, message.sequence, domain);
      } else if (const auto layout = domain.get_run().templates.find(set_id);
                 set_id >= kMinDataSet && layout != domain.get_run().templates.end()) {
        read_records(set, *layout, decoded_part, domain, message, batch);
      } else if (domain.former_run && has_options_template(*domain.former_run, set_id) &&
                 domain.held_records.empty()) {
        // These rates apply only if that run is restored, which also adds them to state_count_.
        // Otherwise the set has another template, so its records count as undecoded.
        const std::size_t state_count = state_count_;
        IpfixSequence::Message former_message = message;
        message.has_undecoded_records = true;
        std::swap(domain.get_run(), *domain.former_run);
        read_records(set, *domain.get_run().templates.find(set_id), decoded_part, domain,
                     former_message, batch);
        std::swap(domain.get_run(), *domain.former_run);
        state_count_ = state_count;
      } else if (set_id >= kMinDataSet) {
        ++statistics_.unknown_template_set_count;
        message.has_undecoded_records = true;
      }
    });
  }

  void read_templates(PacketReader& set, bool is_options, std::uint32_t sequence, Domain& domain) {
    while (set.get_remaining().size() >= 4) {
      const std::uint16_t id = set.read_u16();
      const std::size_t field_count = set.read_u16();
      // That is padding or a withdrawal, which UDP collectors ignore (RFC 7011, section 8.4).
      if (field_count == 0) {
        continue;
      }
      IpfixTemplate layout = IpfixTemplate::read_from(set, field_count, is_options);
      const auto previous = domain.get_run().templates.extract(id);
      const bool is_repeated =
          previous &&
          std::ranges::equal(previous.mapped().fields, layout.fields, has_same_layout) &&
          previous.mapped().is_options == is_options;
      layout.change_time = is_repeated ? previous.mapped().change_time : time_;
      has_configuration_change_ |= !is_repeated || set.is_overrun();
      state_count_ -= previous ? previous.mapped().fields.size() : 0;
      if (!set.is_overrun() && !layout.fields.empty() && state_count_ < kMaxStateCount) {
        state_count_ += layout.fields.size();
        domain.get_run().add_scope_keys(layout);
        domain.get_run().templates.emplace(id, std::move(layout));
        domain.template_sequences[id] = sequence;
      }
    }
  }

  void read_records(PacketReader& set, const std::pair<const std::uint16_t, IpfixTemplate>& entry,
                    ByteSpan decoded_part, Domain& domain, IpfixSequence::Message& message,
                    HeaderBatch& batch) {
    const auto& [template_id, layout] = entry;
    // Padding is shorter than any record.
    while (set.get_remaining().size() >= layout.min_record_bytes) {
      IpfixRecord record = IpfixRecord::read_from(set, layout, domain.get_run().scope_keys);
      if (set.is_overrun()) {
        break;
      }
      const bool is_decoded =
          set.get_remaining().data() <= decoded_part.data() + decoded_part.size();
      ++(is_decoded ? message.sequence : message.record_count);
      if (layout.is_options) {
        record_options(record, domain);
      } else if (!is_decoded) {
        record.scope.common[kTemplateScope] = template_id;
        decode_record(record, domain, batch);
      }
    }
    if (layout.is_options) {
      release_held_records(domain, batch);
    }
  }

  void record_options(const IpfixRecord& record, Domain& domain) {
    has_rate_record_ |= record.sampling_rate != 0;
    if (state_count_ < kMaxStateCount) {
      const std::size_t initial_size = domain.get_run().rates.get_size();
      if (domain.get_run().rates.record_options(record)) {
        // A changed rate may have applied to those records already.
        if (domain.get_run().rates.get_size() == initial_size &&
            std::exchange(domain.has_unconfirmed_records, false)) {
          ++loss_.unknown_loss_count;
        }
        domain.get_run().rate_change_time = time_;
        has_configuration_change_ = true;
      }
      state_count_ += domain.get_run().rates.get_size() - initial_size;
    }
  }

  void decode_record(const IpfixRecord& record, Domain& domain, HeaderBatch& batch) {
    if (!record.packet) {
      ++statistics_.headerless_sample_count;
      loss_.unknown_loss_count += record.has_empty_section ? 1 : 0;
      return;
    }
    const DecodedPacket header = record.is_supported
                                     ? decode_packet_fields(*record.packet, decapsulates_)
                                     : kUnsupportedHeader;
    const std::uint32_t rate =
        record.sampling_rate != 0 ? record.sampling_rate : find_rate(record.scope, domain);
    if (!check_direction(record, rate, domain)) {
      ++statistics_.other_direction_sample_count;
      return;
    }
    const bool is_counted = period_.contains_time(time_);
    if (rate != 0) {
      domain.has_unconfirmed_records |= domain.has_unconfirmed_rate && record.sampling_rate == 0;
      record_known_rate(rate);
      append_headers({&header, is_counted ? 1U : 0U}, rate, domain, batch);
      return;
    }
    if (!is_counted) {
      return;
    }
    const bool has_scope = held_count_ < kMaxScopedHeaderCount || counts_unknown_rate() ||
                           domain.held_records.size() < kMaxHeldScopeCount ||
                           domain.held_records.contains(record.scope);
    HeldRecords& held = domain.held_records[has_scope ? record.scope : IpfixScope{}];
    ++held.record_count;
    ++statistics_.held_sample_count;
    if ((++held_count_ <= kMaxHeldHeaderCount && has_scope) || counts_unknown_rate()) {
      held.headers.push_back(header);
    }
    if (held_count_ > kMaxHeldHeaderCount && counts_unknown_rate()) {
      expire_held_records(domain, batch);
    }
  }

  // Returns whether `record`, which has a packet, counts.
  bool check_direction(const IpfixRecord& record, std::uint32_t rate, Domain& domain) {
    const auto& elements = record.scope.common;
    if (!record.is_egress) {
      const std::array sampler = {elements[kSelectorScope].value_or(0),
                                  elements[kSelectionSequenceScope].value_or(0),
                                  elements[kTemplateScope].value_or(0)};
      return directions_.check_sample(
          {.sampling_rate = rate,
           .sampler = XXH3_64bits_withSeed(sampler.data(), sizeof(sampler), domain.id),
           .input = elements[kIngressScope].value_or(0),
           .output = elements[kEgressScope].value_or(0),
           .time = time_,
           .packet = &*record.packet},
          device_index_, statistics_, loss_);
    }
    if (const std::uint64_t id = record.get_exporter_id(); id != domain.exporter_id) {
      domain.exporter_id = id;
      select_device(domain);
    }
    // Stands for the port at which a record was sampled, if the record names none.
    constexpr std::uint64_t kUnnamedPort = std::uint64_t{1} << 32;
    const std::uint64_t input = elements[kIngressScope].value_or(0);
    const std::uint64_t output = elements[kEgressScope].value_or(0);
    // A probe can state its one interface as both.
    const bool is_from_probe = input == output && FlowSampleHeader::is_port(input);
    const auto get_port = [&](std::uint64_t port, bool is_sampled) {
      if (FlowSampleHeader::is_port(port) && (is_sampled || !is_from_probe)) {
        return port;
      }
      return is_sampled ? kUnnamedPort : FlowSampleHeader::kInternalInterface;
    };
    const bool is_egress = *record.is_egress;
    return directions_.check_sample(
        {.is_ingress = !is_egress,
         .is_egress = is_egress,
         .is_from_probe = is_from_probe,
         .has_unnamed_output =
             is_egress && FlowSampleHeader::is_port(input) && !FlowSampleHeader::is_port(output),
         .sampling_rate = rate,
         .input = get_port(input, !is_egress),
         .output = get_port(output, is_egress),
         .time = time_,
         .packet = &*record.packet},
        device_index_, statistics_, loss_);
  }

  // Returns 0 if the rate is unknown.
  std::uint32_t find_rate(const IpfixScope& scope, Domain& domain) const {
    const std::uint32_t rate = domain.get_run().rates.find_rate(scope);
    return rate != 0 ? rate : default_rate_;
  }

  void append_headers(std::span<const DecodedPacket> headers, std::uint32_t rate, Domain& domain,
                      HeaderBatch& batch) {
    domain.get_run().sequence.set_sample_weight(rate);
    for (const DecodedPacket& header : headers) {
      batch.append_sample(header, rate);
    }
  }

  // With `is_final`, no further options record is awaited.
  void release_held_records(Domain& domain, HeaderBatch& batch, bool is_final = false) {
    std::erase_if(domain.held_records, [&](const auto& entry) {
      const auto& [scope, held] = entry;
      // The record may have preceded the options template that made one of its fields a scope.
      const DomainRun& run = domain.get_run();
      const auto layout =
          run.templates.find(static_cast<std::uint16_t>(scope.common[kTemplateScope].value_or(0)));
      const bool is_incomplete =
          layout != run.templates.end() && run.has_further_scope(layout->second, scope);
      const std::uint32_t only_rate = is_incomplete && is_final ? run.rates.find_only_rate() : 0;
      const std::uint32_t rate =
          is_incomplete ? (only_rate != 0 ? only_rate : default_rate_) : find_rate(scope, domain);
      if (rate != 0) {
        record_known_rate(rate);
        append_headers(held.headers, rate, domain, batch);
        loss_.packet_count += (held.record_count - held.headers.size()) * rate;
        remove_held_records(held);
      }
      return rate != 0;
    });
  }

  void state_held_records(Domain& domain) {
    std::uint64_t count = 0;
    for (auto& [scope, held] : domain.held_records) {
      count += held.record_count - std::exchange(held.stated_count, held.record_count);
    }
    loss_.unknown_loss_count += count != 0 ? 1 : 0;
    statistics_.held_sample_count -= count;
    statistics_.unknown_rate_sample_count += count;
    unchecked_unknown_rate_count_ += count;
  }

  void expire_held_records(Domain& domain, HeaderBatch& batch) {
    const bool is_counted = counts_unknown_rate();
    if (!is_counted) {
      state_held_records(domain);
    }
    for (const auto& [scope, held] : std::exchange(domain.held_records, {})) {
      remove_held_records(held);
      if (is_counted) {
        statistics_.has_unknown_rate = true;
        append_headers(held.headers, 1, domain, batch);
      }
    }
  }

  void remove_held_records(const HeldRecords& held) {
    held_count_ -= held.record_count;
    statistics_.held_sample_count -= held.record_count - held.stated_count;
    has_configuration_change_ = true;
  }

  [[nodiscard]] bool counts_unknown_rate() const {
    return allows_unknown_rate_ && !has_known_rate_;
  }

  void record_known_rate(std::uint32_t rate) {
    has_known_rate_ = true;
    record_sampling_rate(rate);
  }

  bool decapsulates_;
  bool allows_unknown_rate_;
  std::uint32_t default_rate_;
  CountedPeriod period_;
  DirectionFilter directions_;
  std::optional<std::size_t> device_index_;  // Of the current message.
  IpAddress sender_{};                       // Likewise.
  bool has_rate_record_ = false;             // Likewise.
  bool has_known_rate_ = false;
  CaptureTime time_ = 0;  // Of the current message.
  // By source address, source port and observation domain id.
  ExporterTable<std::tuple<IpAddress, std::uint16_t, std::uint32_t>, Domain> domains_;
  std::size_t state_count_ = 0;                     // Of the domains' current runs.
  std::uint64_t held_count_ = 0;                    // The sum of HeldRecords::record_count.
  std::uint64_t unchecked_unknown_rate_count_ = 0;  // Since take_refusal().
};

}  // namespace

std::unique_ptr<SampleDecoder> make_ipfix_decoder(const DecodeOptions& options) {
  return std::make_unique<IpfixDecoder>(options);
}

}  // namespace trafmat
