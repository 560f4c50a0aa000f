// Keeps a busy machine from making this program give up a node that is only late.
#pragma once

#include <optional>

namespace tarn::scenario {

// From now on, only that one node can seem silent.
void trust_nodes(std::optional<int> except = std::nullopt);

}  // namespace tarn::scenario
