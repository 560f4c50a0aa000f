#include "worker/array_effects.hpp"

namespace tarn::worker {

void ArrayEffects::add(ArrayEffects other) {
  add_to(read, other.read);
  add_to(overwritten, other.overwritten);
  groups_written.merge(other.groups_written);
  arrays_written.merge(other.arrays_written);
}

void add_to(blocks::BlockSets& sets, const blocks::BlockSets& more) {
  for (const auto& [array, blocks] : more) sets[array].add(blocks);
}

}  // namespace tarn::worker
