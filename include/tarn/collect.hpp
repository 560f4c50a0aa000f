// Loops that give a list of values.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "tarn/detail/pointer_members.hpp"
#include "tarn/loops.hpp"

namespace tarn {
namespace detail {

// What one iteration gives: one item, one or none, or an array of those that may be absent.
template <class Value>
struct Items {
  using Item = Value;
  static void each(const Value& value, auto take) { take(value); }
};
template <class T>
struct Items<std::optional<T>> {
  using Item = T;
  static void each(const std::optional<T>& value, auto take) {
    if (value) take(*value);
  }
};
template <class T, std::size_t Count>
struct Items<std::array<std::optional<T>, Count>> {
  using Item = T;
  static void each(const std::array<std::optional<T>, Count>& values, auto take) {
    for (const std::optional<T>& value : values) Items<std::optional<T>>::each(value, take);
  }
};

// Each item carries its iteration's position, so iterations may run anywhere and in any order.
template <int Rank, class BoundBody>
struct Collection {
  using Value = decltype(std::declval<BoundBody>()(Point<Rank>{}));
  using Item = typename Items<Value>::Item;
  // Plain would also refuse a struct that has an optional or a union.
  static_assert(std::is_trivially_copyable_v<Item>,
                "the body must return a number or a plain struct, a std::optional of one, or a "
                "std::array of such optionals");
  struct Entry {
    Index position;
    Item item;
  };

  Point4 extents;
  BoundBody body;

  static Collection unpacked(const std::byte*& in) {
    check_result<Item>();
    refuse_hidden_pointers<Item>();
    return {unpack<Point4>(in), BoundBody::unpacked(in)};
  }
  [[TARN_FLATTENED]] Value operator()(const Point<Rank>& index) const { return body(index); }

  static void fold(const void* state, const void* values, const Stretch& stretch,
                   std::vector<std::byte>& out) {
    const Point4& extents = static_cast<const Collection*>(state)->extents;
    const bool is_in_order = stretch.listed == nullptr && stretch.lattice.count == extents;
    const auto position_of = [&](Index k) {
      if (is_in_order) return stretch.begin + k;
      const Point4 index = stretch.at(k);
      return ((index[0] * extents[1] + index[1]) * extents[2] + index[2]) * extents[3] + index[3];
    };
    const std::span all(static_cast<const Value*>(values), stretch.count);
    std::size_t count = 0;
    for (const Value& value : all) Items<Value>::each(value, [&](const Item&) { ++count; });
    out.resize(count * sizeof(Entry));
    std::byte* next = out.data();
    for (Index k = 0; k < stretch.count; ++k) {
      Items<Value>::each(all[k], [&](const Item& item) {
        const Entry entry{position_of(k), item};
        std::memcpy(std::exchange(next, next + sizeof entry), &entry, sizeof entry);
      });
    }
  }

  static void merge(const void* /*state*/, std::vector<std::byte>& into,
                    std::span<const std::byte> next) {
    into.insert(into.end(), next.begin(), next.end());
  }

  static std::vector<Item> in_order(std::span<const std::byte> bytes) {
    std::vector<Entry> entries;
    entries.reserve(bytes.size() / sizeof(Entry));
    for (; !bytes.empty(); bytes = bytes.subspan(sizeof(Entry))) {
      BytesOf<Entry> entry;
      std::ranges::copy(bytes.first(sizeof(Entry)), reinterpret_cast<std::byte*>(&entry));
      entries.push_back(std::bit_cast<Entry>(entry));
    }
    if (!std::ranges::is_sorted(entries, {}, &Entry::position))
      std::ranges::stable_sort(entries, {}, &Entry::position);
    std::vector<Item> items;
    items.reserve(entries.size());
    for (const Entry& entry : entries) items.push_back(entry.item);
    return items;
  }

  static void add_answer(const std::vector<std::byte>& bytes, std::vector<std::byte>& bits) {
    add_bits_of(in_order(bytes), bits);
  }

  static constexpr Kernel kKernel{.load = load<Collection>,
                                  .unload = unload<Collection>,
                                  .run_row = run_row<Rank, Collection, Value>,
                                  .run_records = run_records<Rank, Collection, Value>,
                                  .run_dense_row = dense::run_row<Rank, Collection, Value>,
                                  .flat = flat::kRowsOf<Rank, Collection, Value>,
                                  .is_read_only = true,
                                  .value_size = sizeof(Value),
                                  .fold = fold,
                                  .merge = merge,
                                  .add_answer = Plain<Item> ? add_answer : nullptr,
                                  .answer_may_be_unset = has_struct<Item>()};
};

template <int Rank, class Body, class... Arguments>
auto collect(const LoopOver<Rank>& loop, const Body& body, const Arguments&... arguments) {
  check_captures<Body>();
  using State = Collection<Rank, Bound<Rank, Body, Arguments...>>;
  const AnyDomain domain = loop.domain.erased();
  const LentArguments<Arguments...> lent(arguments...);
  return State::in_order(run_loop("collect", loop.source, State::kKernel, domain,
                                  packed(domain.extents, body, arguments...)));
}

}  // namespace detail

// collect(domain, body, arguments...) gives a std::vector of what `body(index..., arguments...)`
// returns, in row-major order of the indices. In other ways it is a forall.
//
// The body returns a number or a plain struct; or a std::optional of one, which adds nothing if it
// is empty; or a std::array of such optionals, to add several.
template <class... Rest>
auto collect(const detail::LoopOver<1>& domain, const Rest&... rest) {
  return detail::collect(domain, rest...);
}
template <class... Rest>
auto collect(const detail::LoopOver<2>& domain, const Rest&... rest) {
  return detail::collect(domain, rest...);
}
template <class... Rest>
auto collect(const detail::LoopOver<3>& domain, const Rest&... rest) {
  return detail::collect(domain, rest...);
}
template <class... Rest>
auto collect(const detail::LoopOver<4>& domain, const Rest&... rest) {
  return detail::collect(domain, rest...);
}

}  // namespace tarn
