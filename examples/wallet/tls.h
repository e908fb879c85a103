#pragma once

#include <openssl/types.h>
#include <rwal/types.h>

#include <memory>
#include <vector>

#include "error.h"

namespace rwal::wallet {

/// Returns a context for mutual TLS 1.3 with the certificates of the log.
Result<std::shared_ptr<SSL_CTX>> create_tls_context(const TlsOptions& files);

/// Call it after the handshake. The peer's certificate must name the same log as the local one. It must also
/// have one of `allowed_names`, or a role that may write to the log, and so could change any balance anyway.
Result<void> authorize_peer(const SSL* session, const std::vector<std::string>& allowed_names);

}  // namespace rwal::wallet
