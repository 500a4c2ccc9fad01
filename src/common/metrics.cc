#include "common/metrics.h"

#include <prometheus/text_serializer.h>

namespace trafmat {
namespace {

std::string add_prefix(const std::string& name) { return "trafmat_" + name; }

}  // namespace

prometheus::Counter& Metrics::get_counter(const std::string& name, const std::string& help,
                                          const prometheus::Labels& labels) {
  return prometheus::BuildCounter()
      .Name(add_prefix(name))
      .Help(help)
      .Register(registry_)
      .Add(labels);
}

prometheus::Gauge& Metrics::get_gauge(const std::string& name, const std::string& help,
                                      const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(add_prefix(name)).Help(help).Register(registry_).Add(labels);
}

prometheus::Histogram& Metrics::get_latency_histogram(const std::string& name,
                                                      const std::string& help,
                                                      const prometheus::Labels& labels) {
  const prometheus::Histogram::BucketBoundaries boundaries = {
      0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10};
  return prometheus::BuildHistogram()
      .Name(add_prefix(name))
      .Help(help)
      .Register(registry_)
      .Add(labels, boundaries);
}

std::string Metrics::serialize_text() const {
  return prometheus::TextSerializer().Serialize(registry_.Collect());
}

}  // namespace trafmat
