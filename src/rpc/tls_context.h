#pragma once

#include <memory>

#include "common/result.h"
#include "common/tls_files.h"

struct ssl_ctx_st;  // OpenSSL's SSL_CTX.

namespace trafmat {

// TLS 1.3 settings and keys, shared by any number of streams and threads. Null means plain TCP.
using TlsContext = std::shared_ptr<ssl_ctx_st>;

// Returns a context for clients and servers, or null unless files.is_enabled().
//
// A client verifies the server's certificate against ca_file and the host that it connects to,
// and presents its own certificate if it has one and the server requests it.
Result<TlsContext> create_tls_context(const TlsFiles& files);

}  // namespace trafmat
