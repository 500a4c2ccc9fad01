#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>
#include <prometheus/registry.h>

#include <string>

namespace trafmat {

// A node's Prometheus metrics. Each getter creates the series "trafmat_`name`" on first use and
// returns a reference that is valid for the registry's lifetime; keep it on hot paths. Thread-safe.
class Metrics {
 public:
  prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                   const prometheus::Labels& labels = {});
  prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                               const prometheus::Labels& labels = {});
  // Observations are seconds; buckets span 1 ms to 10 s.
  prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                               const prometheus::Labels& labels = {});

  // Returns the Prometheus text exposition format.
  [[nodiscard]] std::string serialize_text() const;

 private:
  prometheus::Registry registry_;
};

}  // namespace trafmat
