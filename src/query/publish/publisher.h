#pragma once

#include <memory>

#include "control/cluster_view.h"
#include "query/publish/frontier_client.h"
#include "query/publish/publisher_log_reader.h"
#include "query/publish/publisher_state.h"
#include "query/summary/summary_provider.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Runs a PublisherState during each epoch in which this node leads kPublisherLog, and answers
// kConfirmFrontierMethod and kWaitForPublicationMethod. Use it from `executor`.
class Publisher {
 public:
  Publisher(ServiceContext& context, Executor executor, const PublisherConfig& config,
            ClusterView& cluster, LogService& logs, PublisherLogReader& publisher_log,
            SummaryProvider& summaries, const FrontierClient& frontiers);

  [[nodiscard]] bool is_active() const { return session_ != nullptr; }

  // See PublisherState::report_cut_ahead. Does nothing unless is_active().
  void report_cut_ahead(int level);

 private:
  struct Session;
  using SessionPtr = std::shared_ptr<Session>;

  [[nodiscard]] Result<SessionPtr> get_session() const;
  Task<Result<FrontierView>> confirm_view(SelectorDemand demand);
  Task<Status> wait_for_publication(std::uint64_t known_version);
  Task<> run_epoch(std::shared_ptr<LogWriter> writer);
  Task<SessionPtr> create_session(std::shared_ptr<LogWriter> writer);
  void start_actions(const SessionPtr& session, PublisherActions actions);
  Task<> poll_tails(SessionPtr session, TailPoll poll);
  Task<> complete_poll_of_new_epoch(SessionPtr session, FeedId feed, FeedWatermark watermark);
  Task<> evaluate_round(SessionPtr session, EvaluationRound round);
  Task<> evaluate_window(SessionPtr session, ArchiveEvaluation evaluation);
  Task<Result<PublisherRecord>> read_index_record(SessionPtr session, std::uint64_t version);
  Task<> record_peaks(SessionPtr session, FrontierPtr published);
  Task<> evaluate_deferred_peaks(SessionPtr session, FrontierPtr published);
  Task<> append_record(SessionPtr session, PublisherRecord record);

  Executor executor_;
  PublisherConfig config_;
  ClusterView& cluster_;
  LogService& logs_;
  PublisherLogReader& publisher_log_;
  SummaryProvider& summaries_;
  const FrontierClient& frontiers_;
  prometheus::Histogram& round_seconds_;
  prometheus::Histogram& commit_seconds_;
  const BootTime start_time_ = get_boot_time();
  SessionPtr session_;
};

}  // namespace trafmat
