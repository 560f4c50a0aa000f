#include "worker/workspace/increments.hpp"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/exact/modes.hpp"

namespace tarn::workspace {
namespace {

using detail::to_bits;

// A counting sort, on as few of an offset's bits at a time as keep its counts in cache.
TermList by_offset(TermList list, std::size_t elements) {
  if (list.is_uniform()) list.terms.resize(list.offsets.size(), Bits{list.terms.front()});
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

// Calls `visit(offset, terms)` for each element that has any.
template <class Visit>
void for_each_element(TermList list, std::size_t elements, Visit visit) {
  const TermList sorted = by_offset(std::move(list), elements);
  for (std::size_t first = 0, end = 0; first < sorted.terms.size(); first = end) {
    const std::uint32_t offset = sorted.offsets[first];
    while (end < sorted.terms.size() && sorted.offsets[end] == offset) ++end;
    visit(offset, std::span(&sorted.terms[first], end - first));
  }
}

}  // namespace

void TermList::append(const TermList& more) {
  if (!is_uniform() || !more.is_uniform() || terms != more.terms) {
    if (is_uniform()) terms.resize(offsets.size(), Bits{terms.front()});
    terms.insert(terms.end(), more.terms.begin(), more.terms.end());
    if (more.is_uniform()) terms.resize(offsets.size() + more.offsets.size(), more.terms.front());
  }
  offsets.insert(offsets.end(), more.offsets.begin(), more.offsets.end());
}

// Terms wait even once there are sums, so that many are merged while those are in cache.
void Increments::add(TermList more) {
  if (more.offsets.empty()) return;
  if (listed_.offsets.empty()) {
    listed_ = std::move(more);
  } else {
    listed_.append(more);
  }
  if (listed_.offsets.size() >= (is_merged() ? ripe_at_ / 4 : ripe_at_)) merge();
}

// Adding -0 to a float changes nothing, not even the sign of a zero.
Bits Increments::nothing() const { return is_float(type_) ? to_bits(-0.0) : 0; }

void Increments::begin_merging(std::uint32_t offset) {
  if (offset >= kLowering) return limits_.resize(2 * elements_);
  const std::size_t lows = is_float(type_) ? elements_ : 0;
  std::byte* sums = sums_.emplace((elements_ + lows) * sizeof(Bits)).data();
  high_ = {reinterpret_cast<Bits*>(sums), elements_};
  low_ = {reinterpret_cast<Bits*>(sums) + elements_, lows};
  std::ranges::fill(high_, nothing());
  std::ranges::fill(low_, 0);
}

void Increments::merge() {
  const TermList listed = std::exchange(listed_, {});
  const bool is_plain = exact::current_modes() == exact::Modes::kDefault;
  constexpr std::size_t kAhead = 32;
  const std::size_t count = listed.offsets.size();
  for (std::size_t k = 0; k < count; ++k) {
    if (k + kAhead < count && listed.offsets[k + kAhead] < high_.size())
      __builtin_prefetch(&high_[listed.offsets[k + kAhead]], 1);
    if (!merges(listed.offsets[k])) begin_merging(listed.offsets[k]);
    add_merged(listed.offsets[k], listed.term(k), is_plain);
  }
  condense_listed();
  ripe_at_ = elements_ + 8 * listed_.offsets.size();  // What is left may never merge.
}

void Increments::condense_listed() {
  if (listed_.offsets.empty()) return;
  for_each_element(std::exchange(listed_, {}), elements_,
                   [this](std::uint32_t offset, std::span<const Bits> terms) {
                     for (const Bits term : condensed(terms)) list(offset, term);
                   });
}

TermList Increments::take() {
  if (is_merged()) merge();
  for (std::uint32_t offset = 0; offset < high_.size(); ++offset) {
    if (high_[offset] != nothing()) list(offset, high_[offset]);
    if (!low_.empty() && low_[offset] != 0) list(offset, low_[offset]);
  }
  for (std::uint32_t k = 0; k < limits_.size(); ++k)
    if (limits_[k] != 0)
      list(k < elements_ ? k | kLowering : (k - elements_) | kRaising, limits_[k]);
  limits_ = std::vector<Bits>();
  high_ = {};
  low_ = {};
  sums_.reset();
  ripe_at_ = elements_;
  return std::exchange(listed_, {});
}

void Increments::apply(absl::FunctionRef<Bits(std::uint32_t)> load,
                       absl::FunctionRef<void(std::uint32_t, Bits)> store) {
  TermList all = take();
  const bool has_limits = !all.offsets.empty() && std::ranges::max(all.offsets) >= kLowering;
  if (!is_float(type_) && !has_limits) {
    const Bits mask = add_terms(type_, ~Bits{0}, {});
    for (std::size_t k = 0; k < all.offsets.size(); ++k)
      store(all.offsets[k], (load(all.offsets[k]) + all.term(k)) & mask);
    return;
  }
  for_each_element(
      std::move(all), has_limits ? kRaising + elements_ : elements_,
      [&](std::uint32_t tagged, std::span<const Bits> terms) {
        const std::uint32_t tag = tagged & kTags, offset = tagged - tag;
        store(offset, tag == 0 ? add_terms(type_, load(offset), terms)
                               : with_limit(type_, load(offset), tag, std::ranges::max(terms)));
      });
}

}  // namespace tarn::workspace
