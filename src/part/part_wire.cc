#include "part/part_wire.h"

namespace trafmat {

wire::PartId to_wire(const PartId& id) {
  wire::PartId message;
  message.set_feed(id.feed);
  message.set_valid_begin(id.valid_begin);
  message.set_attempt(id.attempt);
  message.set_index(id.index);
  return message;
}

PartId from_wire(const wire::PartId& message) {
  return {message.feed(), message.valid_begin(), message.attempt(), message.index()};
}

}  // namespace trafmat
