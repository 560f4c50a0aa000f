#include "caller/dynamic/expressions/stages.hpp"

#include <map>

namespace tarn::dynamic {
namespace {

bool are_alike(const Array& one, const Array& other) {
  return one.type() == other.type() && one.extents() == other.extents() &&
         one.block() == other.block() && one.distribution() == other.distribution();
}

}  // namespace

void Stages::share_intermediates() {
  std::map<detail::Slot, std::size_t> last_use;
  for (const library::TransientArray& array : intermediates_) last_use[array.slot()] = 0;
  for (std::size_t k = 0; k < stages_.size(); ++k)
    for (const Expression& node : nodes_of(stages_[k].values))
      if (node->kind == Node::Kind::kArray && last_use.contains(node->array.slot()))
        last_use[node->array.slot()] = k;

  std::map<detail::Slot, Array> replaced;
  std::multimap<std::size_t, Array> busy_until;
  for (std::size_t k = 0; k < stages_.size(); ++k) {
    Stage& stage = stages_[k];
    stage.values = with_arrays(stage.values, replaced);
    const auto last = last_use.find(stage.target.slot());
    if (last == last_use.end()) continue;
    const auto end = busy_until.lower_bound(k);
    const auto idle = std::find_if(busy_until.begin(), end, [&](const auto& entry) {
      return are_alike(entry.second, stage.target);
    });
    if (idle != end) stage.target = replaced[last->first] = busy_until.extract(idle).mapped();
    busy_until.emplace(last->second, stage.target);
  }
  intermediates_.remove_if([&](const auto& array) { return replaced.contains(array.slot()); });
}

void Stages::run(const Checkpoint& checkpoint) const {
  for (const auto& [values, target, work] : stages_) {
    checkpoint();
    work(values, target);
  }
}

}  // namespace tarn::dynamic
