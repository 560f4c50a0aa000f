#include "workspace/increments.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "tarn/detail/exact_sum.hpp"

namespace tarn::workspace {
namespace {

using detail::from_bits;
using detail::to_bits;

// Adds `term` to `sum` and returns what rounding dropped, or changes nothing and returns the whole
// term if the sum would not be finite.
double add_exactly(double& sum, double term) {
  const double rounded = sum + term;
  const double from_term = rounded - sum;
  const double dropped = (sum - (rounded - from_term)) + (term - from_term);
  if (!std::isfinite(dropped)) return term;
  sum = rounded;
  return dropped;
}

// A counting sort, on as few of an offset's bits at a time as keep its counts in cache.
TermList by_offset(TermList list, std::size_t elements) {
  if (std::ranges::is_sorted(list.offsets)) return list;
  constexpr int kDigitBits = 9;
  TermList moved = list;
  for (int shift = 0; (elements - 1) >> shift != 0; shift += kDigitBits) {
    std::array<std::size_t, 1 << kDigitBits> next{};
    for (const std::uint32_t offset : list.offsets) ++next[(offset >> shift) % next.size()];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), std::size_t{0});
    for (std::size_t k = 0; k < list.offsets.size(); ++k) {
      const std::size_t place = next[(list.offsets[k] >> shift) % next.size()]++;
      moved.offsets[place] = list.offsets[k];
      moved.terms[place] = list.terms[k];
    }
    std::swap(list, moved);
  }
  return list;
}

}  // namespace

Bits add_terms(ElementType type, Bits value, std::span<const Bits> terms) {
  if (!is_float(type))
    return std::accumulate(terms.begin(), terms.end(), value) &
           (~Bits{0} >> (64 - 8 * size_of(type)));
  absl::InlinedVector<double, 8> all{from_bits<double>(term_of(type, value))};
  for (const Bits term : terms) all.push_back(from_bits<double>(term));
  return type == ElementType::float32 ? to_bits(detail::exact_sum_to_float(all.data(), all.size()))
                                      : to_bits(detail::exact_sum(all.data(), all.size()));
}

void merge_term(ElementType type, Terms& terms, Bits term) {
  if (!terms.empty() && !is_float(type)) {
    terms.front() += term;
    return;
  }
  for (Bits& held : terms) {
    auto sum = from_bits<double>(held);
    const double dropped = add_exactly(sum, from_bits<double>(term));
    if (!std::isfinite(sum) && to_bits(sum) == term) return;
    held = to_bits(sum);
    if (dropped == 0 && std::isfinite(sum)) return;
    term = to_bits(dropped);
  }
  terms.push_back(term);
}

void Increments::add(TermList more) {
  if (more.terms.size() == 1) more.terms.resize(more.offsets.size(), Bits{more.terms.front()});
  if (count() == 0) {
    listed_ = std::move(more);
    return;
  }
  if (high_.empty() && count() + more.terms.size() >= elements_) merge_listed();
  if (!high_.empty()) return add_merged(more);
  listed_.offsets.insert(listed_.offsets.end(), more.offsets.begin(), more.offsets.end());
  listed_.terms.insert(listed_.terms.end(), more.terms.begin(), more.terms.end());
}

// Adding -0 to a float changes nothing, not even the sign of a zero.
Bits Increments::nothing() const { return is_float(type_) ? to_bits(-0.0) : 0; }

std::ptrdiff_t Increments::add_merged(std::uint32_t offset, Bits term) {
  if (!is_float(type_)) {
    high_[offset] += term;
    return 0;
  }
  auto high = from_bits<double>(high_[offset]);
  double dropped = add_exactly(high, from_bits<double>(term));
  high_[offset] = to_bits(high);
  if (dropped != 0) dropped = add_exactly(low_[offset], dropped);
  if (dropped == 0) return 0;
  list(offset, to_bits(dropped));
  return 1;
}

// Nearly every term misses the cache, so later ones are asked for early.
void Increments::add_merged(const TermList& list) {
  constexpr std::size_t kAhead = 32;
  const std::size_t count = list.terms.size();
  for (std::size_t k = 0; k < count + kAhead; ++k) {
    if (k < count) __builtin_prefetch(&high_[list.offsets[k]], 1);
    if (k >= kAhead) add_merged(list.offsets[k - kAhead], list.terms[k - kAhead]);
  }
}

std::ptrdiff_t Increments::merge_listed() {
  const TermList listed = std::exchange(listed_, {});
  const std::size_t lows = is_float(type_) ? elements_ : 0;
  std::byte* sums = sums_.emplace((elements_ + lows) * sizeof(Bits)).data();
  high_ = {reinterpret_cast<Bits*>(sums), elements_};
  low_ = {reinterpret_cast<double*>(sums) + elements_, lows};
  std::ranges::fill(high_, nothing());
  std::ranges::fill(low_, 0);
  add_merged(listed);
  // Merged sums stay as they are until the loop ends, so they don't count towards a flush.
  return std::ssize(listed_.terms) - std::ssize(listed.terms);
}

TermList Increments::take() {
  for (std::uint32_t offset = 0; offset < high_.size(); ++offset) {
    if (high_[offset] != nothing()) list(offset, high_[offset]);
    if (!low_.empty() && low_[offset] != 0) list(offset, to_bits(low_[offset]));
  }
  high_ = {};
  low_ = {};
  sums_.reset();
  return std::exchange(listed_, {});
}

void Increments::apply(absl::FunctionRef<Bits(std::uint32_t)> load,
                       absl::FunctionRef<void(std::uint32_t, Bits)> store) {
  TermList all = take();
  if (!is_float(type_)) {
    for (std::size_t k = 0; k < all.terms.size(); ++k)
      store(all.offsets[k], add_terms(type_, load(all.offsets[k]), {&all.terms[k], 1}));
    return;
  }
  const TermList sorted = by_offset(std::move(all), elements_);
  for (std::size_t first = 0, end = 0; first < sorted.terms.size(); first = end) {
    const std::uint32_t offset = sorted.offsets[first];
    while (end < sorted.terms.size() && sorted.offsets[end] == offset) ++end;
    store(offset, add_terms(type_, load(offset), {&sorted.terms[first], end - first}));
  }
}

}  // namespace tarn::workspace
