#include "worker/partials.hpp"

namespace tarn::worker {

void Partials::add(Partial partial) {
  if (!kernel_.ordered && !held_.empty())
    return kernel_.merge(state_, held_.begin()->second.bytes, partial.bytes);
  while (true) {
    const auto sibling = held_.find(partial.first_chunk ^ partial.chunks);
    if (sibling == held_.end() || sibling->second.chunks != partial.chunks) break;
    Partial next = std::move(held_.extract(sibling).mapped());
    if (next.first_chunk < partial.first_chunk) std::swap(next, partial);
    kernel_.merge(state_, partial.bytes, next.bytes);
    partial.chunks *= 2;
  }
  const std::uint64_t first = partial.first_chunk;
  held_.emplace(first, std::move(partial));
}

std::vector<Partial> Partials::take() {
  std::vector<Partial> all;
  for (auto& [first, partial] : std::exchange(held_, {})) all.push_back(std::move(partial));
  return all;
}

std::vector<std::byte> Partials::total() {
  std::vector<std::byte> total;
  for (Partial& next : take()) {
    if (total.empty()) {
      total = std::move(next.bytes);
    } else {
      kernel_.merge(state_, total, next.bytes);
    }
  }
  return total;
}

void merge_partials(const detail::Kernel& kernel, const Buffer& packed, Merge how,
                    Outcome& outcome) {
  const std::shared_ptr<const void> state(kernel.load(packed.data()), kernel.unload);
  Partials all(kernel, state.get());
  try {
    for (Partial& partial : outcome.partials) all.add(std::move(partial));
    outcome.partials =
        how == Merge::kToOne ? std::vector{Partial{.bytes = all.total()}} : all.take();
  } catch (const std::exception& error) {
    outcome.failure = {0, fmt::format("its operator threw: {}", error.what())};
  } catch (...) {
    outcome.failure = {0, "its operator threw something that is not a std::exception"};
  }
}

}  // namespace tarn::worker
