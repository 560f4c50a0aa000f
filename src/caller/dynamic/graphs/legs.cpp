#include <map>
#include <numeric>
#include <unordered_map>

#include "caller/dynamic/graphs/graph.hpp"

namespace tarn::dynamic {

std::vector<Leg> cut_into_legs(const std::vector<Work>& work, std::size_t least_bundles) {
  std::vector<std::size_t> parent(work.size());
  std::iota(parent.begin(), parent.end(), 0);
  const auto root_of = [&](std::size_t one) {
    while (parent[one] != one) one = parent[one] = parent[parent[one]];
    return one;
  };
  std::unordered_map<Index, std::size_t> makers;
  for (std::size_t k = 0; k < work.size(); ++k)
    for (const Index task : work[k].bundle.kept) makers[task] = k;
  for (std::size_t k = 0; k < work.size(); ++k)
    for (const Index task : work[k].bundle.taken) parent[root_of(k)] = root_of(makers.at(task));

  std::map<std::size_t, Leg> connected;
  for (std::size_t k = 0; k < work.size(); ++k) connected[root_of(k)].push_back(&work[k]);
  std::vector<Leg> legs;
  for (const auto& [root, bundles] : connected) {
    if (legs.empty() || legs.back().size() >= least_bundles) legs.emplace_back();
    legs.back().insert(legs.back().end(), bundles.begin(), bundles.end());
  }
  return legs;
}

}  // namespace tarn::dynamic
