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

// Also checks that no node was lost except by a fault.
void add_fault_sections(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                        Report& report);

// Needs packet_count.
void add_counter_sections(const wire::RunRecord& record, Report& report);

// Needs the counter sections. Adds nothing unless the scenario has an overload.
void add_overload_section(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                          Report& report);

void add_timeline_section(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                          Report& report);

// Needs packet_count, and sets cpu_ns_per_packet.
void add_resource_sections(const wire::RunRecord& record, Report& report);

// Fails only if it is cancelled.
Status add_oracle_section(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                          const ReportOptions& options, Report& report);

}  // namespace trafmat
