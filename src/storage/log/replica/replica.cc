#include "storage/log/replica/replica.h"

#include <algorithm>
#include <utility>

namespace trafmat {

namespace {

bool is_append_request(const ReplicaRequest& request) {
  return request.operation == ReplicaOperation::kAppend ||
         request.operation == ReplicaOperation::kRestore;
}

// Queries must stay fresh while a full disk pushes back on ingest.
bool may_use_reserve(const ReplicaRequest& request) {
  return request.is_urgent || request.segment.log == kPublisherLog;
}

Error make_missing_error(SegmentId id) {
  return make_error(ErrorCode::kNotFound, "no copy of segment {}", format_segment_id(id));
}

}  // namespace

Replica::Replica(Incarnation incarnation, ReplicaDisk& disk, std::vector<CopyState> copies)
    : incarnation_(incarnation), disk_(disk) {
  for (CopyState& state : copies) {
    state.is_original = false;
    if (state.is_corrupt) {
      corrupt_copies_.insert(state.id);
    }
    Copy& copy = copies_[state.id];
    copy.state = std::move(state);
  }
}

void Replica::handle_request(ReplicaRequest request, ReplicaCallback respond) {
  switch (request.operation) {
    case ReplicaOperation::kRead:
      return read_records(request.segment, request.query, respond);
    case ReplicaOperation::kList: {
      std::vector<CopyState> copies = list_copies(request.segment, request.copy_limit);
      std::erase_if(copies,
                    [&](const CopyState& copy) { return copy.id.log != request.segment.log; });
      return respond(ReplicaResponse{.incarnation = incarnation_, .copies = std::move(copies)});
    }
    case ReplicaOperation::kProbe:
      return respond(probe_copy(request));
    case ReplicaOperation::kFence:
    case ReplicaOperation::kFenceOpen:
      return respond(fence_copy(request));
    case ReplicaOperation::kMarkFloor:
      if (const auto entry = copies_.find(request.segment);
          entry != copies_.end() &&
          (entry->second.state.is_corrupt ||
           entry->second.state.header.valid_floor > request.header.valid_floor)) {
        request.operation = ReplicaOperation::kRemove;
        request.incarnation = incarnation_;
        respond = [respond](const Result<ReplicaResponse>& response) {
          respond(response.ok() ? Error{ErrorCode::kUnavailable, "the floor marker was outdated"}
                                : response.error());
        };
        break;
      }
      respond = [this, marker = request.segment, respond](const Result<ReplicaResponse>& response) {
        if (response.ok()) {
          remove_older_markers(marker);
        }
        respond(response);
      };
      break;
    default:
      break;
  }
  const Result<Copy*> copy = admit_write(request);
  if (!copy.ok()) {
    return respond(copy.error());
  }
  (*copy)->queue.push_back({std::move(request), std::move(respond)});
  start_writes(**copy);
}

std::vector<CopyState> Replica::list_copies(SegmentId first, std::size_t limit) const {
  std::vector<CopyState> states;
  for (auto entry = copies_.lower_bound(first); entry != copies_.end() && states.size() < limit;
       ++entry) {
    if (entry->second.has_file) {
      states.push_back(entry->second.state);
      states.back().last_record = {};
    }
  }
  return states;
}

// The copy then counts as it would after a restart.
void Replica::mark_copy_intact(CopyState stored) {
  if (corrupt_copies_.contains(stored.id) && !copies_.at(stored.id).is_writing) {
    corrupt_copies_.erase(stored.id);
    Copy& copy = copies_.at(stored.id);
    copy.state = std::move(stored);
    copy.state.is_original = false;
  }
}

// Records are appended only to segments that etcd lists, so records in a newer one prove that etcd
// has lost updates, or that the caller was replaced.
Status Replica::check_not_ahead(const ReplicaRequest& request) const {
  SegmentId newest = request.newest_segment;
  newest.log = request.segment.log;
  for (auto entry = copies_.upper_bound(newest);
       entry != copies_.end() && entry->first.log == newest.log; ++entry) {
    if (!entry->second.state.extent.empty()) {
      return make_error(ErrorCode::kConflict,
                        "the disk is ahead of etcd: segment {} is newer than etcd's newest; if "
                        "etcd lost data, stop all nodes and run `trafmat recover`",
                        format_segment_id(entry->first));
    }
  }
  return {};
}

Status Replica::check_not_fenced(const ReplicaRequest& request) const {
  const auto entry = copies_.find(request.segment);
  if (request.incarnation != incarnation_ || entry == copies_.end() ||
      !entry->second.state.is_original || entry->second.state.is_corrupt) {
    return make_error(ErrorCode::kNotFound, "the node restarted or lost its copy of segment {}",
                      format_segment_id(request.segment));
  }
  if (entry->second.is_fenced) {
    return make_error(ErrorCode::kFenced, "segment {} is fenced",
                      format_segment_id(request.segment));
  }
  return {};
}

// A later request may have counted on the records that `request` would discard.
Status Replica::check_not_outdated(const ReplicaRequest& request, const Copy& copy) const {
  // Only a takeover is urgent, and a closed copy shows that another one has finished.
  if (request.incarnation != incarnation_ || request.stamp < copy.stamp ||
      (request.is_urgent && copy.state.is_closed)) {
    return make_error(ErrorCode::kFenced, "the request to remove or replace segment {} is outdated",
                      format_segment_id(copy.state.id));
  }
  return {};
}

Result<ReplicaResponse> Replica::probe_copy(const ReplicaRequest& request) const {
  TRAFMAT_TRY(check_not_fenced(request));
  return ReplicaResponse{.incarnation = incarnation_};
}

// Does not wait for a disk write in progress: finish_append withholds its acknowledgement.
Result<ReplicaResponse> Replica::fence_copy(const ReplicaRequest& request) {
  const bool expects_open = request.operation == ReplicaOperation::kFenceOpen;
  if (expects_open) {
    TRAFMAT_TRY(check_not_ahead(request));
  }
  ReplicaResponse response{.incarnation = incarnation_, .space = disk_.get_space()};
  const auto entry = copies_.find(request.segment);
  if (entry == copies_.end()) {
    return response;
  }
  Copy& copy = entry->second;
  if (expects_open && copy.state.is_closed) {
    return make_error(ErrorCode::kConflict,
                      "the disk is ahead of etcd: segment {} is closed but etcd lists it as open; "
                      "if etcd lost data, stop all nodes and run `trafmat recover`",
                      format_segment_id(request.segment));
  }
  copy.is_fenced = true;
  copy.stamp = std::max(copy.stamp, request.stamp);
  if (copy.is_being_removed()) {
    return response;
  }
  response.copies.push_back(copy.state);
  return response;
}

Result<Replica::Copy*> Replica::admit_write(const ReplicaRequest& request) {
  const bool is_replacement = request.operation == ReplicaOperation::kReplace;
  if ((is_append_request(request) || is_replacement) && request.records.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "an append must have records");
  }
  if (request.operation == ReplicaOperation::kAppend) {
    TRAFMAT_TRY(check_not_fenced(request));
  }
  // A full disk refuses kReplace itself, because it must also discard the unfinished file.
  const bool restores_copy = request.operation == ReplicaOperation::kRestore ||
                             (is_replacement && !request.header.lost_records.empty() &&
                              !copies_.contains(request.segment));
  const bool adds_copy = request.operation == ReplicaOperation::kCreate || restores_copy;
  if (adds_copy && !may_use_reserve(request) && disk_.is_full()) {
    return Error{ErrorCode::kDiskFull, "the disk is full"};
  }
  if (request.operation == ReplicaOperation::kCreate) {
    return admit_creation(request);
  }
  if (restores_copy || request.operation == ReplicaOperation::kMarkFloor) {
    Copy& copy = find_or_add_copy(request.segment);
    if (!copy.has_file && !copy.is_writing) {
      copy.state.header = request.header;
      if (restores_copy) {
        copy.state.header.lost_records.clear();
        copy.state.header.restored_end = request.sequences.end;
      }
    }
    copy.is_fenced = true;
    copy.stamp = std::max(copy.stamp, request.stamp);
    return &copy;
  }
  const auto entry = copies_.find(request.segment);
  if (entry == copies_.end()) {
    return make_missing_error(request.segment);
  }
  return &entry->second;
}

Result<Replica::Copy*> Replica::admit_creation(const ReplicaRequest& request) {
  TRAFMAT_TRY(check_not_ahead(request));
  std::uint64_t& next_index = next_indexes_[{request.segment.log, request.segment.epoch}];
  const auto entry = copies_.find(request.segment);
  if (entry != copies_.end() && !entry->second.is_fenced) {
    return &entry->second;
  }
  // A delayed duplicate must not replace a removed copy with an empty original.
  if (entry != copies_.end() || request.segment.index < next_index) {
    return make_error(ErrorCode::kUnavailable, "segment {} or a newer one was already created",
                      format_segment_id(request.segment));
  }
  if (const DiskSpace space = disk_.get_space(); space.is_short_of(request.min_free_bytes)) {
    return make_error(ErrorCode::kOverloaded, "free_bytes={} is below min_free_bytes={}",
                      space.free_bytes, request.min_free_bytes);
  }
  next_index = request.segment.index + 1;
  Copy& copy = find_or_add_copy(request.segment);
  copy.state.is_original = true;
  copy.state.header = request.header;
  copy.is_fenced = false;
  return &copy;
}

Replica::Copy& Replica::find_or_add_copy(SegmentId id) {
  return copies_
      .try_emplace(id, Copy{.state = {.id = id}, .has_file = false, .number = ++last_copy_number_})
      .first->second;
}

void Replica::remove_older_markers(SegmentId marker) {
  for (auto entry = copies_.lower_bound({.log = marker.log}); entry->first != marker; ++entry) {
    handle_request({.operation = ReplicaOperation::kRemove,
                    .segment = entry->first,
                    .incarnation = incarnation_},
                   [](const auto&) {});
  }
}

void Replica::read_records(SegmentId id, SegmentReadRequest query, const ReplicaCallback& respond) {
  const auto copy = copies_.find(id);
  if (copy == copies_.end() || !copy->second.has_file) {
    return query.lists_intact_records ? respond(ReplicaResponse{.incarnation = incarnation_})
                                      : respond(make_missing_error(id));
  }
  const std::uint64_t copy_number = copy->second.number;
  disk_.read_records(id, query, [=, this](Result<std::vector<LogRecord>> records) mutable {
    const auto entry = copies_.find(id);
    // The file disappears before its removal completes, and repair may then create another.
    const bool is_current = entry != copies_.end() && entry->second.number == copy_number &&
                            !entry->second.is_being_removed();
    if (query.lists_intact_records && !is_current) {
      return respond(make_missing_error(id));
    }
    if (records.ok() && !query.lists_intact_records && !query.includes_lost_records) {
      const auto is_lost = [&](const LogRecord& record) {
        return query.with_payload ? record.metadata.is_payload_lost
                                  : record.metadata.is_placeholder;
      };
      if (!records->empty() && is_lost(records->front())) {
        return respond(make_error(ErrorCode::kDataLoss, "the copy of segment {} states a loss",
                                  format_segment_id(id)));
      }
      records->erase(std::ranges::find_if(*records, is_lost), records->end());
    }
    if (records.ok() && (!records->empty() || query.verifies_file || query.lists_intact_records)) {
      return respond(ReplicaResponse{.incarnation = incarnation_, .records = std::move(*records)});
    }
    if (records.ok()) {
      return respond(make_error(ErrorCode::kNotFound, "the copy of segment {} is incomplete",
                                format_segment_id(id)));
    }
    if (!is_current) {
      return respond(make_missing_error(id));
    }
    // kNotFound means that another program deleted the file.
    const ErrorCode code = records.error().code;
    if (code == ErrorCode::kCorrupt || code == ErrorCode::kNotFound) {
      entry->second.state.is_corrupt = true;
      corrupt_copies_.insert(id);
      if (query.lists_intact_records) {
        return respond(ReplicaResponse{.incarnation = incarnation_});
      }
      // The first record may be intact, and corrupt in every other copy.
      if (std::exchange(query.max_bytes, 0) != 0) {
        return read_records(id, query, respond);
      }
    }
    respond(records.error());
  });
}

void Replica::start_writes(Copy& copy) {
  while (!copy.is_writing && !copy.queue.empty()) {
    const ReplicaRequest& request = copy.queue.front().request;
    if (!copy.has_file) {
      disk_.create_segment(
          copy.state.id, copy.state.header,
          begin_disk_write(copy, [&copy](const Status& status) { copy.has_file = status.ok(); }));
    } else if (is_append_request(request)) {
      start_append(copy);
    } else if (request.operation == ReplicaOperation::kReplace) {
      start_replacement(copy);
    } else if (request.operation == ReplicaOperation::kClose) {
      start_close(copy);
    } else if (request.operation == ReplicaOperation::kRemove) {
      start_removal(copy);
    } else {
      complete_first_write(copy, {});
    }
  }
}

// Writes the records of all leading appends with one fdatasync. Records that do not continue the
// copy are skipped: they are duplicates, or follow a lost request.
void Replica::start_append(Copy& copy) {
  SegmentExtent extent = copy.state.extent;
  std::vector<LogRecord> records;
  std::size_t write_count = 0;
  bool use_reserve = false;
  const bool is_writable = !copy.state.is_closed && !copy.state.is_corrupt;
  for (const QueuedWrite& write : copy.queue) {
    if (!is_append_request(write.request)) {
      break;
    }
    ++write_count;
    use_reserve = use_reserve || may_use_reserve(write.request);
    for (const LogRecord& record : write.request.records) {
      const std::uint64_t next_sequence =
          extent.empty() ? write.request.sequences.begin : extent.sequences.end;
      if (is_writable && record.metadata.sequences.begin == next_sequence) {
        extent.add_record(record);
        records.push_back(record);
      }
    }
  }
  if (records.empty()) {
    return finish_append(copy, write_count, {});
  }
  ReplicaDisk::Callback done = begin_disk_write(
      copy,
      [this, &copy, extent, write_count, last = records.back().metadata](const Status& status) {
        if (status.ok()) {
          copy.state.extent = extent;
          copy.state.last_record = last;
        }
        finish_append(copy, write_count, status);
      });
  disk_.append_records(copy.state.id, std::move(records), use_reserve, std::move(done));
}

void Replica::finish_append(Copy& copy, std::size_t write_count, const Status& status) {
  for (; write_count > 0; --write_count) {
    const ReplicaRequest& request = copy.queue.front().request;
    Status result = status;
    if (result.ok() && request.operation == ReplicaOperation::kAppend) {
      result = check_not_fenced(request);
    }
    if (result.ok() && !copy.state.covers(request.records.back().metadata.sequences.end)) {
      result = make_error(ErrorCode::kGap, "sequence {} does not continue the copy of segment {}",
                          request.records.front().metadata.sequences.begin,
                          format_segment_id(copy.state.id));
    }
    complete_first_write(copy, result);
  }
}

void Replica::start_replacement(Copy& copy) {
  const ReplicaRequest& request = copy.queue.front().request;
  if (const Status status = check_not_outdated(request, copy); !status.ok()) {
    return complete_first_write(copy, status);
  }
  copy.is_fenced = true;
  copy.stamp = std::max(copy.stamp, request.stamp);
  // The copy has been found intact since, and a fence may report its further records at any time.
  const bool has_placeholders = !request.header.lost_records.empty();
  if (!has_placeholders && copy.state.covers(request.sequences.end + 1)) {
    return complete_first_write(copy, {});
  }
  const std::uint64_t begin = request.records.front().metadata.sequences.begin;
  SegmentExtent extent =
      begin == request.sequences.begin ? SegmentExtent{} : copy.replacement_extent;
  if (begin != (extent.empty() ? request.sequences.begin : extent.sequences.end)) {
    return complete_first_write(
        copy,
        make_error(ErrorCode::kGap, "sequence {} does not continue the new copy of segment {}",
                   begin, format_segment_id(copy.state.id)));
  }
  for (const LogRecord& record : request.records) {
    extent.add_record(record);
  }
  const bool is_last = extent.sequences.end == request.sequences.end;
  const CopyState replacement{.id = copy.state.id,
                              .extent = extent,
                              .is_closed = copy.state.is_closed || has_placeholders,
                              .header = {.is_only_copy = request.header.is_only_copy,
                                         .lost_records = request.header.lost_records}};
  const auto finish_write = [this, &copy, replacement, is_last](const Status& status) {
    copy.replacement_extent = status.ok() && !is_last ? replacement.extent : SegmentExtent{};
    if (status.ok() && is_last) {
      copy.state = replacement;
      if (!copy.state.is_closed) {
        copy.state.last_record = copy.queue.front().request.records.back().metadata;
      }
      copy.number = ++last_copy_number_;
      corrupt_copies_.erase(copy.state.id);
    }
    complete_first_write(copy, status);
  };
  disk_.replace_segment(copy.state.id, replacement.header, request.sequences, request.records,
                        replacement.is_closed, may_use_reserve(request),
                        begin_disk_write(copy, finish_write));
}

void Replica::start_close(Copy& copy) {
  copy.is_fenced = true;
  if (copy.state.is_closed || !copy.state.covers(copy.queue.front().request.sequences.end)) {
    return complete_first_write(copy, {});
  }
  disk_.close_segment(copy.state.id, begin_disk_write(copy, [this, &copy](const Status& status) {
                        if (status.ok()) {
                          copy.state.is_closed = true;
                          copy.state.last_record = {};
                        }
                        complete_first_write(copy, status);
                      }));
}

void Replica::start_removal(Copy& copy) {
  const ReplicaRequest& request = copy.queue.front().request;
  if (const Status status = check_not_outdated(request, copy); !status.ok()) {
    return complete_first_write(copy, status);
  }
  copy.is_fenced = true;
  disk_.remove_segment(copy.state.id, begin_disk_write(copy, [this, &copy](const Status& status) {
                         copy.has_file = !status.ok();
                         complete_first_write(copy, status);
                       }));
}

void Replica::complete_first_write(Copy& copy, const Status& status) {
  const ReplicaCallback respond = std::move(copy.queue.front().respond);
  const bool is_creation = copy.queue.front().request.operation == ReplicaOperation::kCreate;
  copy.queue.erase(copy.queue.begin());
  if (!status.ok()) {
    return respond(status.error());
  }
  respond(ReplicaResponse{.incarnation = incarnation_,
                          .durable_end = copy.state.extent.sequences.end,
                          .space = is_creation ? disk_.get_space() : DiskSpace{}});
}

void Replica::erase_copy(Copy& copy, const Error& reason) {
  while (!copy.queue.empty()) {
    complete_first_write(copy, reason);
  }
  corrupt_copies_.erase(copy.state.id);
  copies_.erase(SegmentId(copy.state.id));
}

ReplicaDisk::Callback Replica::begin_disk_write(Copy& copy,
                                                std::function<void(const Status&)> finish) {
  copy.is_writing = true;
  return [this, &copy, finish = std::move(finish)](const Status& status) {
    finish(status);
    copy.is_writing = false;
    if (copy.has_file) {
      start_writes(copy);
    } else {
      erase_copy(copy, status.ok() ? make_missing_error(copy.state.id) : status.error());
    }
  };
}

}  // namespace trafmat
