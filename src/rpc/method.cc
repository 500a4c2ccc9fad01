#include "rpc/method.h"

#include <xxhash.h>

namespace trafmat {

std::size_t RpcPayload::get_byte_count() const {
  std::size_t byte_count = message.size();
  for (const SharedBytes& attachment : attachments) {
    byte_count += attachment.size();
  }
  return byte_count;
}

std::uint32_t compute_method_id(std::string_view name) {
  return XXH32(name.data(), name.size(), 0);
}

}  // namespace trafmat
