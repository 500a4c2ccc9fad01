#include <xxh_x86dispatch.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "capture/decoding/packet_decoder.h"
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
// Limits on the records that wait for their rate: of all exporters, and of one domain.
constexpr std::size_t kMaxHeldHeaderCount = std::size_t{1} << 20;
constexpr std::size_t kMaxHeldScopeCount = 4096;
constexpr std::int64_t kRateTimeoutSeconds = 900;

constexpr PacketHeader kUnsupportedHeader{
    .status = static_cast<std::uint8_t>(HeaderStatus::kUnsupportedEncapsulation)};

// Records of one scope whose rate is unknown.
struct HeldRecords {
  std::vector<PacketHeader> headers;
  std::uint64_t record_count = 0;  // Includes those that exceeded kMaxHeldHeaderCount.
};

// One observation domain of one transport session, which includes the source port (RFC 7011,
// section 8.4).
struct Domain {
  std::uint64_t id = 0;  // A hash of its key.
  std::map<std::uint16_t, IpfixTemplate> templates;
  IpfixRates rates;
  IpfixSequence sequence;
  std::map<IpfixScope, HeldRecords> held_records;
  std::uint32_t hold_start_time = 0;  // The export time when held_records was last empty.
  bool has_looked_up_state = false;   // In the SampleIndex.
};

// Returns the sample weight, the sizes and contents of a template set and an options template set,
// and the rates.
std::string serialize_domain(const Domain& domain) {
  std::string output;
  append_big_endian(domain.sequence.get_sample_weight(), output);
  for (const bool is_options : {false, true}) {
    std::string set;
    for (const auto& [id, layout] : domain.templates) {
      if (layout.is_options == is_options) {
        append_big_endian(id, set);
        append_big_endian(static_cast<std::uint16_t>(layout.fields.size()), set);
        set.append(is_options ? 2 : 0, 0);  // The number of scope fields is not used.
        for (const IpfixTemplate::Field& field : layout.fields) {
          append_big_endian(field.element, set);
          append_big_endian(field.length, set);
        }
      }
    }
    append_big_endian(static_cast<std::uint32_t>(set.size()), output);
    output += set;
  }
  domain.rates.append_to(output);
  return output;
}

// Calls `visit(set_id, set)` for each set, up to a malformed one. Returns whether there is none.
template <typename Visitor>
bool visit_sets(ByteSpan sets, Visitor visit) {
  for (ByteReader reader(sets); !reader.get_remaining().empty();) {
    const std::uint16_t set_id = reader.read_u16();
    const std::size_t set_bytes = reader.read_u16();
    ByteReader set(reader.read_bytes(std::max(set_bytes, kSetHeaderBytes) - kSetHeaderBytes));
    visit(set_id, set);
    if (set_bytes < kSetHeaderBytes || reader.is_overrun() || set.is_overrun()) {
      return false;
    }
  }
  return true;
}

bool has_packet_records(ByteSpan sets, const Domain& domain) {
  bool has_records = false;
  visit_sets(sets, [&](std::uint16_t set_id, const ByteReader&) {
    const auto layout = domain.templates.find(set_id);
    has_records |= layout != domain.templates.end() && !layout->second.is_options;
  });
  return has_records;
}

void add_options_ids(ByteReader set, std::set<std::uint16_t>& options_ids) {
  while (set.get_remaining().size() >= 4) {
    options_ids.insert(set.read_u16());
    std::ignore = IpfixTemplate::read_from(set, set.read_u16(), true);
  }
}

// Returns whether `sets` has a data set that neither its own options templates nor `options_ids`
// describe. Other messages can be equal for two exporters.
bool may_have_packet_records(ByteSpan sets, std::set<std::uint16_t> options_ids) {
  bool has_records = false;
  visit_sets(sets, [&](std::uint16_t set_id, ByteReader set) {
    if (set_id == kOptionsTemplateSet) {
      add_options_ids(set, options_ids);
    }
    has_records |= set_id >= kMinDataSet && !options_ids.contains(set_id);
  });
  return has_records;
}

class IpfixDecoder final : public SampleDecoder {
 public:
  explicit IpfixDecoder(const DecodeOptions& options)
      : decapsulates_(options.decapsulates),
        allows_unknown_rate_(options.allows_unknown_rate),
        default_rate_(options.ipfix_sampling_rate) {}

  [[nodiscard]] std::unique_ptr<SampleDecoder> clone() const override {
    return std::make_unique<IpfixDecoder>(*this);
  }

  void decode_part(const UdpEndpoint& sender, ByteSpan datagram, DatagramPart part,
                   HeaderBatch& batch) override {
    ByteReader reader(datagram);
    const std::uint16_t version = reader.read_u16();
    const std::size_t message_bytes = reader.read_u16();
    IpfixSequence::Message message{.export_time = reader.read_u32(), .sequence = reader.read_u32()};
    const std::pair key(sender, reader.read_u32());
    if (version != kVersion || reader.is_overrun() || message_bytes < kMessageHeaderBytes) {
      ++statistics_.ignored_packet_count;
      return;
    }
    std::optional<std::size_t> index = domains_.find_or_insert(key, kMaxExporterCount);
    if (!index) {
      ++statistics_.ignored_packet_count;
      ++loss_.unknown_loss_count;
      return;
    }
    const ByteSpan sets = reader.read_bytes(message_bytes - kMessageHeaderBytes);
    if (std::uint64_t& id = domains_.get_states()[*index].id; id == 0) {
      id = XXH3_64bits_withSeed(sender.address.data(), sender.address.size(),
                                std::uint64_t{sender.port} << 32 | key.second);
      merge_relay(*index, domains_.resolve_index(find_first_relay(id, *index)));
      index = domains_.resolve_index(*index);
    }
    if ((check_stored_duplicate(datagram) &&
         may_have_packet_records(
             sets, list_options_ids(domains_.get_states()[*index], message.sequence))) ||
        check_duplicate(datagram, sets, *index, batch)) {
      ++statistics_.duplicate_datagram_count;
      return;
    }
    Domain& domain = domains_.get_states()[*index];
    const std::optional<std::uint32_t> stored_end = find_end_after_gap(domain.id, message.sequence);
    if (index_ && !std::exchange(domain.has_looked_up_state, true)) {
      restore_domain(index_->find_exporter_state(domain.id, stored_end.value_or(message.sequence),
                                                 first_time_),
                     domain);
    }
    if (std::int64_t{message.export_time} - domain.hold_start_time > kRateTimeoutSeconds) {
      expire_held_records(domain, batch);
    }
    if (domain.held_records.empty()) {
      domain.hold_start_time = message.export_time;
    }
    const bool is_well_formed =
        decode_sets(sets, datagram.first(part.decoded_bytes), domain, message, batch) &&
        !reader.is_overrun();
    count_datagram(part, !is_well_formed);
    if (stored_end) {
      ++statistics_.late_datagram_count;
      return;
    }
    message.has_undecoded_records |= !is_well_formed;
    open_gap_count_ -= domain.sequence.has_open_gap() ? 1 : 0;
    domain.sequence.track_message(message, epoch_, statistics_, loss_);
    open_gap_count_ += domain.sequence.has_open_gap() ? 1 : 0;
    sequence_ranges_.begin_datagram();
    sequence_ranges_.add_range({.id = domain.id,
                                .begin = message.sequence,
                                .end = domain.sequence.get_next_sequence(),
                                .is_end_known = !message.has_undecoded_records,
                                .weight = domain.sequence.get_sample_weight()});
  }

  void close_gaps(std::uint64_t end_epoch) override {
    for (Domain& domain : domains_.get_states()) {
      close_domain_gaps(domain, end_epoch);
    }
  }

  void finish_input(HeaderBatch& batch) override {
    close_gaps(UINT64_MAX);
    for (Domain& domain : domains_.get_states()) {
      expire_held_records(domain, batch);
    }
  }

  void reset_sequences() override {
    close_gaps(UINT64_MAX);
    for (Domain& domain : domains_.get_states()) {
      domain.sequence = {};
    }
    recent_datagrams_ = {};
  }

  [[nodiscard]] SampleBacklog compute_backlog() const override {
    SampleBacklog backlog{.held_count = statistics_.held_sample_count};
    for (const Domain& domain : domains_.get_states()) {
      if (domain.sequence.has_open_gap()) {
        IpfixSequence(domain.sequence).close_gaps(UINT64_MAX, backlog.open_loss);
      }
      for (const auto& [scope, held] : domain.held_records) {
        std::array<std::uint64_t, IpfixScope().size()> values{};
        std::ranges::transform(scope, values.begin(),
                               [](const auto& value) { return value.value_or(UINT64_MAX); });
        backlog.digest += XXH3_64bits(values.data(), sizeof(values));
      }
    }
    return backlog;
  }

  [[nodiscard]] std::map<std::uint64_t, std::string> serialize_exporters() const override {
    std::map<std::uint64_t, std::string> states;
    std::size_t byte_count = 0;
    for (const Domain& domain :
         domains_.get_states() | std::views::reverse | std::views::take(kMaxExporterStateCount)) {
      // Each template and rate takes more than one byte.
      if (domain.templates.empty() ||
          byte_count + domain.templates.size() + domain.rates.get_size() > kMaxExporterStateBytes) {
        continue;
      }
      std::string state = serialize_domain(domain);
      if (byte_count + kExporterStateHeaderBytes + state.size() <= kMaxExporterStateBytes) {
        byte_count += kExporterStateHeaderBytes + state.size();
        states.emplace(domain.id, std::move(state));
      }
    }
    return states;
  }

  [[nodiscard]] Status check_sampling_rates() const override {
    if (statistics_.unknown_rate_sample_count != 0 && !has_known_rate_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the IPFIX exporter stated no sampling rate for {} records; give it with "
                        "--ipfix-sampling-rate, which is 1 if every packet is exported",
                        statistics_.unknown_rate_sample_count);
    }
    return {};
  }

 private:
  void discard_held_samples() override {
    for (Domain& domain : domains_.get_states()) {
      domain.held_records.clear();
    }
    statistics_.held_sample_count = 0;
  }

  void invalidate_exporter_states() override {
    for (Domain& domain : domains_.get_states()) {
      domain.has_looked_up_state = false;
    }
  }

  // Returns the IDs of the options templates of `domain`, or none if it has passed `sequence`, so
  // that the message can be a copy of its own. Requires index_.
  [[nodiscard]] std::set<std::uint16_t> list_options_ids(const Domain& domain,
                                                         std::uint32_t sequence) const {
    std::set<std::uint16_t> options_ids;
    const std::string state =
        domain.has_looked_up_state && domain.sequence.get_next_sequence() == sequence
            ? serialize_domain(domain)
            : index_->find_exporter_state(domain.id, sequence, first_time_);
    if (!state.empty()) {
      ByteReader reader(as_byte_span(state));
      std::ignore = reader.read_u32();
      std::ignore = reader.read_bytes(reader.read_u32());
      add_options_ids(ByteReader(reader.read_bytes(reader.read_u32())), options_ids);
    }
    return options_ids;
  }

  // `state` is empty, or a result of serialize_domain() that is newer than `domain`.
  void restore_domain(const std::string& state, Domain& domain) {
    if (state.empty()) {
      return;
    }
    ByteReader reader(as_byte_span(state));
    domain.sequence.set_sample_weight(reader.read_u32());
    for (const bool is_options : {false, true}) {
      ByteReader set(reader.read_bytes(reader.read_u32()));
      read_templates(set, is_options, domain);
    }
    IpfixRates rates = IpfixRates::read_from(reader);
    rates.merge_from(domain.rates);
    state_count_ += rates.get_size() - domain.rates.get_size();
    domain.rates = std::move(rates);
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
      return recent_datagrams_.record_datagram(datagram, true, index, index + 1).has_value();
    }
    close_domain_gaps(domain, UINT64_MAX);
    target.templates.merge(domain.templates);
    target.rates.merge_from(domain.rates);
    domain.rates = target.rates;
    release_held_records(domain, batch);
    release_held_records(target, batch);
    expire_held_records(domain, batch);
    merge_relay(index, original_index);
    return true;
  }

  void merge_relay(std::size_t index, std::size_t target_index) {
    if (index != target_index) {
      record_relay(domains_.get_states()[index].id, domains_.get_states()[target_index].id);
      domains_.replace_state(index, target_index);
    }
  }

  void close_domain_gaps(Domain& domain, std::uint64_t end_epoch) {
    if (domain.sequence.has_open_gap()) {
      domain.sequence.close_gaps(end_epoch, loss_);
      open_gap_count_ -= domain.sequence.has_open_gap() ? 0 : 1;
    }
  }

  // Makes `message` describe the records that end after `decoded_part`. Returns whether `sets` is
  // well formed.
  bool decode_sets(ByteSpan sets, ByteSpan decoded_part, Domain& domain,
                   IpfixSequence::Message& message, HeaderBatch& batch) {
    return visit_sets(sets, [&](std::uint16_t set_id, ByteReader& set) {
      if (set_id == kTemplateSet || set_id == kOptionsTemplateSet) {
        read_templates(set, set_id == kOptionsTemplateSet, domain);
      } else if (const auto layout = domain.templates.find(set_id);
                 set_id >= kMinDataSet && layout != domain.templates.end()) {
        read_records(set, *layout, decoded_part, domain, message, batch);
      } else if (set_id >= kMinDataSet) {
        ++statistics_.unknown_template_set_count;
        message.has_undecoded_records = true;
      }
    });
  }

  void read_templates(ByteReader& set, bool is_options, Domain& domain) {
    while (set.get_remaining().size() >= 4) {
      const std::uint16_t id = set.read_u16();
      const std::size_t field_count = set.read_u16();
      // That is padding or a withdrawal, which UDP collectors ignore (RFC 7011, section 8.4).
      if (field_count == 0) {
        continue;
      }
      IpfixTemplate layout = IpfixTemplate::read_from(set, field_count, is_options);
      if (const auto previous = domain.templates.extract(id)) {
        state_count_ -= previous.mapped().fields.size();
      }
      if (!set.is_overrun() && !layout.fields.empty() && state_count_ < kMaxStateCount) {
        state_count_ += layout.fields.size();
        domain.templates.emplace(id, std::move(layout));
      }
    }
  }

  void read_records(ByteReader& set, const std::pair<const std::uint16_t, IpfixTemplate>& entry,
                    ByteSpan decoded_part, Domain& domain, IpfixSequence::Message& message,
                    HeaderBatch& batch) {
    const auto& [template_id, layout] = entry;
    // Padding is shorter than any record.
    while (set.get_remaining().size() >= layout.min_record_bytes) {
      IpfixRecord record = IpfixRecord::read_from(set, layout);
      if (set.is_overrun()) {
        break;
      }
      const bool is_decoded =
          set.get_remaining().data() <= decoded_part.data() + decoded_part.size();
      ++(is_decoded ? message.sequence : message.record_count);
      if (layout.is_options) {
        record_options(record, domain);
      } else if (!is_decoded) {
        record.scope[kTemplateScope] = template_id;
        decode_record(record, domain, batch);
      }
    }
    if (layout.is_options) {
      release_held_records(domain, batch);
    }
  }

  void record_options(const IpfixRecord& record, Domain& domain) {
    if (state_count_ < kMaxStateCount) {
      const std::size_t initial_size = domain.rates.get_size();
      domain.rates.record_options(record);
      state_count_ += domain.rates.get_size() - initial_size;
    }
  }

  void decode_record(const IpfixRecord& record, Domain& domain, HeaderBatch& batch) {
    if (!record.packet) {
      ++statistics_.headerless_sample_count;
      return;
    }
    const PacketHeader header =
        record.is_supported ? decode_packet(*record.packet, decapsulates_) : kUnsupportedHeader;
    std::uint32_t rate =
        record.sampling_rate != 0 ? record.sampling_rate : domain.rates.find_rate(record.scope);
    rate = rate != 0 ? rate : default_rate_;
    if (rate != 0) {
      record_known_rate(rate);
      append_headers({&header, 1}, rate, domain, batch);
      return;
    }
    if (domain.held_records.size() == kMaxHeldScopeCount &&
        !domain.held_records.contains(record.scope)) {
      expire_held_records(domain, batch);
    }
    HeldRecords& held = domain.held_records[record.scope];
    ++held.record_count;
    if (++statistics_.held_sample_count <= kMaxHeldHeaderCount || counts_unknown_rate()) {
      held.headers.push_back(header);
    }
    if (statistics_.held_sample_count > kMaxHeldHeaderCount && counts_unknown_rate()) {
      expire_held_records(domain, batch);
    }
  }

  void append_headers(std::span<const PacketHeader> headers, std::uint32_t rate, Domain& domain,
                      HeaderBatch& batch) {
    domain.sequence.set_sample_weight(rate);
    for (const PacketHeader& header : headers) {
      batch.headers.push_back(header);
      batch.sampling_rates.push_back(rate);
    }
  }

  void release_held_records(Domain& domain, HeaderBatch& batch) {
    std::erase_if(domain.held_records, [&](const auto& entry) {
      const auto& [scope, held] = entry;
      const std::uint32_t rate = domain.rates.find_rate(scope);
      if (rate != 0) {
        record_known_rate(rate);
        append_headers(held.headers, rate, domain, batch);
        loss_.packet_count += (held.record_count - held.headers.size()) * rate;
        statistics_.held_sample_count -= held.record_count;
      }
      return rate != 0;
    });
  }

  void expire_held_records(Domain& domain, HeaderBatch& batch) {
    const bool is_counted = counts_unknown_rate();
    loss_.unknown_loss_count += domain.held_records.empty() || is_counted ? 0 : 1;
    for (const auto& [scope, held] : std::exchange(domain.held_records, {})) {
      statistics_.held_sample_count -= held.record_count;
      if (is_counted) {
        statistics_.has_unknown_rate = true;
        append_headers(held.headers, 1, domain, batch);
      } else {
        statistics_.unknown_rate_sample_count += held.record_count;
      }
    }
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
  bool has_known_rate_ = false;
  ExporterTable<std::pair<UdpEndpoint, std::uint32_t>, Domain> domains_;
  std::size_t state_count_ = 0;
};

}  // namespace

std::unique_ptr<SampleDecoder> make_ipfix_decoder(const DecodeOptions& options) {
  return std::make_unique<IpfixDecoder>(options);
}

}  // namespace trafmat
