#pragma once

#include <cstddef>
#include <cstdint>

#include "matrix/layer.h"

// The steps of stream_link_sum(). Every array must be followed by kLinkPadding accessible entries.
namespace trafmat {

// Parallel arrays of links in any order, in which a key may repeat.
struct WideLinkSpan {
  LinkKey* keys = nullptr;
  std::uint64_t* counts = nullptr;
  std::size_t size = 0;
};

// Copies the leading links of sorted `input` whose keys are at most `last_key`, but no more than
// output.size. Returns their number.
std::size_t copy_links_through(LinkSpan input, LinkKey last_key, WideLinkSpan output);

// Removes the links whose count is 0, keeping the order. Returns the number that remain.
std::size_t remove_empty_links(WideLinkSpan links);

}  // namespace trafmat
