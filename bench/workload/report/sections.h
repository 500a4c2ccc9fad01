#pragma once

#include "workload/report/acknowledgement_history.h"
#include "workload/report/report.h"

// Each function adds its sections and its violations to `report`.
namespace trafmat {

inline constexpr std::uint32_t kCopyCount = 3;

// Also sets packet_count and packets_per_second.
void add_ingest_sections(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                         Report& report);

void add_query_sections(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                        Report& report);

// Adds nothing unless the scenario has a crash.
void add_crash_sections(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                        Report& report);

void add_timeline_section(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                          Report& report);

// Needs packet_count, and sets cpu_ns_per_packet.
void add_resource_sections(const wire::RunRecord& record, Report& report);

// Fails only if it is cancelled.
Status add_oracle_section(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                          const ReportOptions& options, Report& report);

}  // namespace trafmat
