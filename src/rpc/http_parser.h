#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/version.hpp>
#include <cstddef>
#include <cstdint>

namespace trafmat {

static_assert(BOOST_VERSION < 109000,
              "from Boost 1.90, trailers bypass on_field_impl(), which must discard them");

// Of the start line and the fields. An export's header lists a range for each feed.
inline constexpr std::uint32_t kMaxHttpHeaderBytes = 64 << 10;
inline constexpr std::size_t kMaxHttpFieldCount = 128;

// Beast's parser stores any number of fields, applies its header limit to no trailer, and throws if
// a field has 64 KiB. This one fails with http::error::header_limit, and discards trailers.
template <bool kIsRequest, typename Body>
class BoundedHttpParser : public boost::beast::http::parser<kIsRequest, Body> {
 public:
  BoundedHttpParser() {
    this->header_limit(kMaxHttpHeaderBytes);
    this->body_limit(UINT64_MAX);
  }

 private:
  void on_field_impl(boost::beast::http::field name, boost::beast::string_view name_string,
                     boost::beast::string_view value, boost::beast::error_code& error) override {
    if (this->is_header_done()) {
      return;
    }
    // Beast limits the start line and the fields separately.
    field_bytes_ += name_string.size() + value.size();
    std::size_t header_bytes = field_bytes_;
    if constexpr (kIsRequest) {
      header_bytes += this->get().method_string().size() + this->get().target().size();
    }
    if (++field_count_ > kMaxHttpFieldCount || header_bytes > kMaxHttpHeaderBytes) {
      error = boost::beast::http::error::header_limit;
      return;
    }
    this->get().insert(name, name_string, value);
  }

  std::size_t field_count_ = 0;
  std::size_t field_bytes_ = 0;
};

}  // namespace trafmat
