#include "query/answer_json.h"

#include <boost/json/value.hpp>

namespace trafmat {

namespace json = boost::json;

json::object make_window_json(int level, const Window& window) {
  const auto convert_time = [&](UnixMicros time) {
    return window.valid.empty() ? json::value() : json::value(format_time(time));
  };
  return {{"feed", window.feed},
          {"index", window.valid.begin >> level},
          {"valid_begin", window.valid.begin},
          {"valid_end", window.valid.end},
          {"sequence_begin", window.sequences.begin},
          {"sequence_end", window.sequences.end},
          {"time_begin", convert_time(window.time_begin)},
          {"time_end", convert_time(window.time_end)}};
}

void append_cut_json(const ResolvedCut& cut, json::object& output) {
  output["state"] = cut.is_open ? "open" : "sealed";
  if (cut.time_range) {
    output["from"] = format_time(cut.time_range->from);
    output["to"] = format_time(cut.time_range->to);
  } else {
    output["level"] = cut.level;
  }
  json::array& windows = output["windows"].emplace_array();
  for (const Window& window : cut.windows) {
    json::object entry = make_window_json(cut.level, window);
    if (cut.time_range) {
      entry.stable_erase("index");
    }
    windows.push_back(std::move(entry));
  }
  if (cut.silent_feeds) {
    output["silent_feeds"] = json::array(cut.silent_feeds->begin(), cut.silent_feeds->end());
  }
  if (cut.missing_feeds) {
    output["missing_feeds"] = json::array(cut.missing_feeds->begin(), cut.missing_feeds->end());
  }
}

}  // namespace trafmat
