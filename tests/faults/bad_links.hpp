// Faults of one node's links that leave a way round them, or only cost time.
#pragma once

#include <span>

#include "faults/proxy.hpp"

namespace tarn::faults {

struct BadLink {
  const char* name;
  // `peer` is another node.
  void (*inflict)(Proxy& proxy, Party node, Party peer);
};

std::span<const BadLink> bad_links();

// Lifts any of them.
void mend_links(Proxy& proxy);

}  // namespace tarn::faults
