#include "matrix/merge_links.h"

#include <algorithm>

#include "common/check.h"

namespace trafmat {

std::size_t merge_links(LinkSpan left, LinkSpan right, MutableLinkSpan output) {
  TRAFMAT_CHECK(output.size >= left.size + right.size);
  std::size_t link_count = 0;
  while (left.size > 0 && right.size > 0) {
    const bool takes_left = left.keys[0] <= right.keys[0];
    const bool takes_right = right.keys[0] <= left.keys[0];
    output.keys[link_count] = std::min(left.keys[0], right.keys[0]);
    output.counts[link_count++] =
        (takes_left ? left.counts[0] : 0) + (takes_right ? right.counts[0] : 0);
    left = left.subspan(takes_left ? 1 : 0);
    right = right.subspan(takes_right ? 1 : 0);
  }
  const LinkSpan remainder = left.size > 0 ? left : right;
  copy_links(remainder, output.subspan(link_count));
  return link_count + remainder.size;
}

}  // namespace trafmat
