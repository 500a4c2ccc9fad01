#include <algorithm>
#include <map>

#include "capture/decoding/packet_decoder.h"
#include "capture/sampling/ipfix_record.h"
#include "capture/sampling/sample_decoder.h"

namespace trafmat {
namespace {

constexpr std::uint16_t kVersion = 10;
constexpr std::uint16_t kTemplateSet = 2;
constexpr std::uint16_t kOptionsTemplateSet = 3;
constexpr std::uint16_t kMinDataSet = 256;
constexpr std::size_t kMessageHeaderBytes = 16;
constexpr std::size_t kSetHeaderBytes = 4;
// Limits the templates' fields and the selectors of all exporters together.
constexpr std::size_t kMaxStateCount = std::size_t{1} << 22;
// A restart is a step back, or a step to the start of the sequence from too far before its end.
constexpr std::uint32_t kMaxLateRecordCount = 1 << 12;
constexpr std::uint32_t kMaxWrappingGap = 1 << 24;

constexpr PacketHeader kUnsupportedHeader{
    .status = static_cast<std::uint8_t>(HeaderStatus::kUnsupportedEncapsulation)};

// One observation domain of one transport session, which includes the source port (RFC 7011,
// section 8.4). Its sequence numbers count data records.
struct Domain {
  std::map<std::uint16_t, IpfixTemplate> templates;
  std::map<std::uint64_t, std::uint32_t> selector_rates;
  std::uint32_t announced_rate = 0;  // From the newest options record that had one.
  std::uint32_t sample_weight = 0;   // Of the newest sample.
  std::optional<std::uint32_t> next_sequence;

  // The open gap.
  std::uint32_t missing_record_count = 0;
  bool has_undecoded_records = false;  // The next message's sequence number will count them.
  std::uint32_t gap_message_count = 0;

  [[nodiscard]] bool has_open_gap() const {
    return missing_record_count != 0 || has_undecoded_records;
  }
};

class IpfixDecoder final : public SampleDecoder {
 public:
  explicit IpfixDecoder(const DecodeOptions& options) : options_(options) {}

  void decode_datagram(const UdpEndpoint& sender, ByteSpan datagram, HeaderBatch& batch) override {
    ByteReader reader(datagram);
    const std::uint16_t version = reader.read_u16();
    const std::size_t message_bytes = reader.read_u16();
    reader.skip_bytes(4);  // The export time.
    const std::uint32_t sequence = reader.read_u32();
    const std::pair key(sender, reader.read_u32());
    if (version != kVersion || reader.is_overrun() || message_bytes < kMessageHeaderBytes) {
      ++statistics_.ignored_packet_count;
      return;
    }
    if (domains_.size() == kMaxExporterCount && !domains_.contains(key)) {
      ++statistics_.ignored_packet_count;
      ++loss_.unknown_loss_count;
      return;
    }
    // Two exporters can send equal templates in the same second, so only data is a duplicate.
    Domain& domain = domains_[key];
    const bool is_duplicate = !recent_datagrams_.record_datagram(datagram, true);
    ++(is_duplicate ? statistics_.duplicate_datagram_count : statistics_.datagram_count);
    const ByteSpan sets = reader.read_bytes(message_bytes - kMessageHeaderBytes);
    const SetCounts counts = decode_sets(sets, domain, is_duplicate ? nullptr : &batch);
    if (is_duplicate) {
      return;
    }
    const bool is_malformed = counts.is_malformed || reader.is_overrun();
    statistics_.malformed_datagram_count += is_malformed ? 1 : 0;
    statistics_.unknown_template_set_count += counts.unknown_set_count;
    open_gap_count_ -= domain.has_open_gap() ? 1 : 0;
    track_sequence(domain, sequence, counts.record_count);
    domain.has_undecoded_records = is_malformed || counts.unknown_set_count != 0;
    open_gap_count_ += domain.has_open_gap() ? 1 : 0;
  }

  void close_gaps() override {
    for (auto& [key, domain] : domains_) {
      close_gap(domain);
      if (std::exchange(domain.has_undecoded_records, false)) {
        ++loss_.unknown_loss_count;
        domain.next_sequence.reset();
      }
    }
    open_gap_count_ = 0;
  }

 private:
  struct SetCounts {
    std::uint32_t record_count = 0;
    std::uint32_t unknown_set_count = 0;
    bool is_malformed = false;
  };

  // Reads only the templates if `batch` is null.
  SetCounts decode_sets(ByteSpan sets, Domain& domain, HeaderBatch* batch) {
    SetCounts counts;
    for (ByteReader reader(sets); !reader.get_remaining().empty() && !counts.is_malformed;) {
      const std::uint16_t set_id = reader.read_u16();
      const std::size_t set_bytes = reader.read_u16();
      ByteReader set(reader.read_bytes(std::max(set_bytes, kSetHeaderBytes) - kSetHeaderBytes));
      if (set_id == kTemplateSet || set_id == kOptionsTemplateSet) {
        read_templates(set, set_id == kOptionsTemplateSet, domain);
      } else if (set_id >= kMinDataSet && batch != nullptr) {
        const auto layout = domain.templates.find(set_id);
        if (layout == domain.templates.end()) {
          ++counts.unknown_set_count;
        } else {
          counts.record_count += read_records(set, layout->second, domain, *batch);
        }
      }
      counts.is_malformed = set_bytes < kSetHeaderBytes || reader.is_overrun() || set.is_overrun();
    }
    return counts;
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

  // Returns the number of records.
  std::uint32_t read_records(ByteReader& set, const IpfixTemplate& layout, Domain& domain,
                             HeaderBatch& batch) {
    std::uint32_t count = 0;
    // Padding is shorter than any record.
    for (; set.get_remaining().size() >= layout.min_record_bytes; ++count) {
      const IpfixRecord record = IpfixRecord::read_from(set, layout);
      if (set.is_overrun()) {
        break;
      }
      if (layout.is_options) {
        record_options(record, domain);
      } else if (record.packet) {
        const std::uint32_t rate = find_sampling_rate(record, domain);
        record_sampling_rate(rate);
        domain.sample_weight = std::max(rate, 1U);
        batch.headers.push_back(record.is_supported
                                    ? decode_packet(*record.packet, options_.decapsulates)
                                    : kUnsupportedHeader);
        batch.sampling_rates.push_back(domain.sample_weight);
      } else {
        ++statistics_.headerless_sample_count;
      }
    }
    return count;
  }

  void record_options(const IpfixRecord& record, Domain& domain) {
    if (record.sampling_rate == 0) {
      return;
    }
    domain.announced_rate = record.sampling_rate;
    if (record.selector_id && state_count_ < kMaxStateCount) {
      state_count_ +=
          domain.selector_rates.insert_or_assign(*record.selector_id, record.sampling_rate).second;
    }
  }

  static std::uint32_t find_sampling_rate(const IpfixRecord& record, const Domain& domain) {
    if (record.sampling_rate != 0) {
      return record.sampling_rate;
    }
    const auto entry = record.selector_id ? domain.selector_rates.find(*record.selector_id)
                                          : domain.selector_rates.end();
    return entry != domain.selector_rates.end() ? entry->second : domain.announced_rate;
  }

  void track_sequence(Domain& domain, std::uint32_t sequence, std::uint32_t record_count) {
    const std::uint32_t expected = domain.next_sequence.value_or(sequence);
    const std::uint32_t skipped_count = sequence - expected;
    if (skipped_count != 0 && expected - sequence <= kMaxLateRecordCount &&
        domain.missing_record_count != 0 && record_count <= domain.missing_record_count) {
      ++statistics_.late_datagram_count;
      domain.missing_record_count -= record_count;
      return;
    }
    domain.next_sequence = sequence + record_count;
    const bool has_restarted =
        skipped_count > INT32_MAX || (sequence < expected && skipped_count > kMaxWrappingGap);
    if (has_restarted || ++domain.gap_message_count > kMaxReorderDistance) {
      close_gap(domain);
    }
    if (has_restarted) {
      loss_.unknown_loss_count += domain.has_undecoded_records ? 1 : 0;
    } else if (skipped_count != 0) {
      ++statistics_.sequence_gap_count;
      statistics_.missing_count += skipped_count;
      domain.gap_message_count = domain.missing_record_count == 0 ? 0 : domain.gap_message_count;
      domain.missing_record_count +=
          std::min(skipped_count, UINT32_MAX - domain.missing_record_count);
    }
  }

  void close_gap(Domain& domain) {
    if (domain.missing_record_count != 0 && domain.sample_weight == 0) {
      ++loss_.unknown_loss_count;
    }
    loss_.packet_count += std::uint64_t{domain.missing_record_count} * domain.sample_weight;
    domain.missing_record_count = 0;
    domain.gap_message_count = 0;
  }

  DecodeOptions options_;
  std::map<std::pair<UdpEndpoint, std::uint32_t>, Domain> domains_;
  std::size_t state_count_ = 0;
};

}  // namespace

std::unique_ptr<SampleDecoder> make_ipfix_decoder(const DecodeOptions& options) {
  return std::make_unique<IpfixDecoder>(options);
}

}  // namespace trafmat
