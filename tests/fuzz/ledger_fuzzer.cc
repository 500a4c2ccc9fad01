#include "collector/admission/admission.h"
#include "collector/ledger/ledger_table.h"
#include "fuzz/fuzz_target.h"

// An input is a sequence of unencrypted ledger values, each after its size as a u16.
namespace trafmat {
namespace {

constexpr std::string_view kCursorKey = "key";

void admit_records(InputLedger& ledger, bool is_hdr, std::uint32_t begin, std::uint32_t end) {
  const FileIdentity file{fmt::format("/a/{}", begin), {.id = {.inode = begin}}};
  Admission admission(ledger, {.is_hdr = is_hdr, .is_live = true, .file = file});
  for (std::uint32_t index = begin; index < end; ++index) {
    const RecordKey key{index, index};
    const PacketHeader header{index, 1, 0};
    is_hdr ? admission.add_headers({&header, 1}, {1, 2}) : admission.add_keys({&key, 1});
  }
  admission.end_input(true);
  for (Decision decision = admission.get_decision();
       decision.action != Decision::Action::kNeedsRecords; decision = admission.get_decision()) {
    if (decision.action == Decision::Action::kAmbiguous) {
      TRAFMAT_CHECK(admission.is_shorter_version());
      return;
    }
    if (decision.action == Decision::Action::kNeedsEarlierKeys) {
      admission.set_earlier_keys_unavailable();
    } else {
      admission.advance_entry(decision.record_count);
    }
  }
  TRAFMAT_CHECK(admission.get_record_count() == end - begin);
  admission.close_entry(file);
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  InputLedger ledger(kCursorKey);
  admit_records(ledger, false, 10, 20);
  admit_records(ledger, true, 10, 20);
  ledger.extend_horizon({1, 2});
  ledger.set_watermark("/a", 1);
  ledger.set_exporter_snapshot(InputFormat::kSflow, "state");
  TRAFMAT_CHECK(ledger.record_refusal(1));
  std::string input;
  for (const wire::LedgerUpdate& update : ledger.take_updates()) {
    const std::string value =
        LedgerTable(kCursorKey).decrypt_value(update.value())->SerializeAsString();
    input += {static_cast<char>(value.size()), static_cast<char>(value.size() >> 8)};
    input += value;
  }
  return {input};
}

void test_input(ByteSpan input) {
  LedgerTable table(kCursorKey);
  TRAFMAT_CHECK(!table.decrypt_value(as_string_view(input)).ok());
  for (std::uint64_t key = 1; input.size() >= 2; ++key) {
    const std::size_t size =
        std::min<std::size_t>(load_unaligned<std::uint16_t>(input.data()), input.size() - 2);
    if (wire::LedgerValue value; value.ParseFromArray(input.data() + 2, static_cast<int>(size))) {
      table.put_value(key, std::move(value));
    }
    input = input.subspan(2 + size);
  }
  const std::vector<wire::LedgerUpdate> updates = table.take_updates();
  Result<InputLedger> ledger = InputLedger::parse_table(updates, kCursorKey, 3);
  if (!ledger.ok()) {
    return;
  }
  TRAFMAT_CHECK(ledger->merge_updates(updates).ok());
  for (const bool is_hdr : {false, true}) {
    admit_records(*ledger, is_hdr, 10, 25);
    admit_records(*ledger, is_hdr, 0, 30);
  }
  TRAFMAT_CHECK(InputLedger::parse_table(ledger->take_updates(), kCursorKey).ok());
}

}  // namespace trafmat
