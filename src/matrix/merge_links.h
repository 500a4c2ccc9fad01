#pragma once

#include <cstddef>
#include <span>

#include "matrix/layer.h"

namespace trafmat {

// Writes the sum of `left` and `right` to `output`, adding counts modulo 2^32 where keys are equal.
// Returns the number of links written.
//
// Each input must be strictly increasing by key; the result is too. All three spans must be
// followed by kLinkPadding accessible entries. `output` must not overlap either input; all of it
// and its padding may be overwritten. Aborts if output.size < left.size + right.size.
//
// Takes O(left.size + right.size) time and does not allocate.
[[nodiscard]] std::size_t merge_links(LinkSpan left, LinkSpan right, MutableLinkSpan output);

// Returns the sum of `inputs`, computed by a tree of merge_links calls. The result is in `output`
// unless there is only one input. `output` and `scratch` must each have the inputs' total size.
[[nodiscard]] LinkSpan sum_link_spans(std::span<const LinkSpan> inputs, MutableLinkSpan output,
                                      MutableLinkSpan scratch);

}  // namespace trafmat
