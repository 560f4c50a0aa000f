#include "worker/partials.hpp"

#include <xxhash.h>

#include "base/exact/own_arithmetic.hpp"
#include "tarn/error.hpp"

namespace tarn::worker {

std::uint64_t hash_of_answer(const detail::Kernel& kernel, const Partial& partial) {
  const exact::OwnArithmetic own_arithmetic;  // The thread may round otherwise by a replay.
  std::vector<std::byte> bits;
  try {
    kernel.add_answer(partial.bytes, bits);
  } catch (const Error&) {  // As for the least of no values. That is then the answer.
    return 0;
  }
  return XXH3_64bits_withSeed(bits.data(), bits.size(), partial.first_chunk);
}

void Partials::add(Partial partial) {
  if (!kernel_.ordered && !held_.empty())
    return kernel_.merge(state_, held_.begin()->second.bytes, partial.bytes);
  if (!partial.leaves)
    partial.leaves = kernel_.ordered && kernel_.add_answer ? hash_of_answer(kernel_, partial) : 0;
  while (true) {
    const auto sibling = held_.find(partial.first_chunk ^ partial.chunks);
    if (sibling == held_.end() || sibling->second.chunks != partial.chunks) break;
    Partial next = std::move(held_.extract(sibling).mapped());
    if (next.first_chunk < partial.first_chunk) std::swap(next, partial);
    kernel_.merge(state_, partial.bytes, next.bytes);
    partial.chunks *= 2;
    partial.leaves = partial.leaves.value_or(0) + next.leaves.value_or(0);
  }
  const std::uint64_t first = partial.first_chunk;
  held_.emplace(first, std::move(partial));
}

std::vector<Partial> Partials::take() {
  std::vector<Partial> all;
  for (auto& [first, partial] : std::exchange(held_, {})) all.push_back(std::move(partial));
  return all;
}

Partial Partials::total() {
  Partial total{.leaves = 0};
  for (Partial& next : take()) {
    total.leaves = total.leaves.value_or(0) + next.leaves.value_or(0);
    if (total.bytes.empty()) {
      total.bytes = std::move(next.bytes);
    } else {
      kernel_.merge(state_, total.bytes, next.bytes);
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
    outcome.partials = how == Merge::kToOne ? std::vector{all.total()} : all.take();
  } catch (const std::exception& error) {
    outcome.failure = {0, fmt::format("its operator threw: {}", error.what())};
  } catch (...) {
    outcome.failure = {0, "its operator threw something that is not a std::exception"};
  }
}

}  // namespace tarn::worker
