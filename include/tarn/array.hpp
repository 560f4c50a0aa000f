// Named arrays, which outlive the program.
#pragma once

#include <concepts>
#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tarn/domain.hpp"
#include "tarn/element.hpp"

namespace tarn {

// Free text kept with an array, such as its units.
using Attributes = std::map<std::string, std::string>;
// New values for some attributes. std::nullopt removes one.
using AttributeChanges = std::map<std::string, std::optional<std::string>>;

struct Description {
  std::string name;
  ElementType type = ElementType::float64;
  std::vector<Index> extents;
  Attributes attributes;
  std::string owner;  // Empty for the operator.
  std::map<std::string, Right> shares;
  // Only from list(): the nodes that were saving an extension of it don't answer. The extents and
  // attributes are those from before that.
  bool may_be_longer = false;
  // It may lack saved writes since a loss was accepted, and can't be opened until `tarn accept`.
  bool in_doubt = false;
  bool is_tag = false;
  std::int64_t deleted_at = 0;  // Only from list_deleted(): in seconds since 1970.
};

namespace detail {

struct AnyArray {
  Slot slot = kNoSlot;
  AnyDomain domain;
  std::array<Axis, kMaxRank> axes{};
};

AnyArray create(const std::string& name, ElementType type, const AnyDomain& domain,
                const Attributes& attributes);
AnyArray open(const std::string& name, ElementType type, int rank);
// Each throws unless the box lies within the array. The second also does if it could not be held in
// memory.
std::size_t count_in(Slot slot, const Box<kMaxRank>& box);
std::size_t count_to_hold(Slot slot, const Box<kMaxRank>& box);
void get(Slot slot, const Box<kMaxRank>& box, std::span<std::byte> values);
void put(Slot slot, const Box<kMaxRank>& box, std::span<const std::byte> values);

}  // namespace detail

// A handle: copying it copies no elements, and a body captures it by value. It is valid only in the
// program that created or opened it.
template <ElementValue T, int Rank>
class Array {
 public:
  using Value = T;

  Array() = default;
  explicit Array(const detail::AnyArray& array)
      : slot_(array.slot),
        domain_(
            Domain<Rank>(detail::narrow<Rank>(array.domain.extents))
                .distributed(array.domain.distribution, detail::narrow<Rank>(array.domain.block))) {
    std::copy_n(array.axes.end() - Rank, Rank, axes_.begin());
  }

  template <class... Indices>
  requires(sizeof...(Indices) == Rank && (std::convertible_to<Indices, Index> && ...))
      [[gnu::always_inline]] Element<T, Rank>
      operator()(Indices&&... index) const {
    static_assert(!(std::is_floating_point_v<std::remove_cvref_t<Indices>> || ...),
                  "an index must be an integer");
    // A dense version must know its indices before it can know that it is not a staged one.
    if (!is_in(detail::Version::kDense) && is_in(detail::Version::kStaged))
      detail::staged::name(slot_, index...);
    return {slot_, axes_, {static_cast<Index>(std::forward<Indices>(index))...}};
  }
  [[gnu::always_inline]] Element<T, Rank> operator[](const Point<Rank>& index) const {
    return {slot_, axes_, index};
  }

  const Domain<Rank>& domain() const { return domain_; }

  // Copy a box out or in, in row-major order. A get sees one snapshot, and a put is saved all or
  // nothing. Both may be part of a step. In a body they are reads and assignments of the elements.
  void get(const Box<Rank>& box, std::span<T> values) const {
    detail::get(slot_, widened(box), std::as_writable_bytes(values));
  }
  std::vector<T> get(const Box<Rank>& box) const {
    std::vector<T> values(detail::count_to_hold(slot_, widened(box)));
    get(box, values);
    return values;
  }
  std::vector<T> get() const { return get({{}, domain_.extents()}); }
  void put(const Box<Rank>& box, std::span<const T> values) const {
    detail::put(slot_, widened(box), std::as_bytes(values));
  }
  void put(std::span<const T> values) const { put({{}, domain_.extents()}, values); }

  detail::Slot slot() const { return slot_; }

 private:
  static Box<kMaxRank> widened(const Box<Rank>& box) {
    return {detail::widen<Rank>(box.first, 0), detail::widen<Rank>(box.extents, 1)};
  }

  detail::Slot slot_ = detail::kNoSlot;
  std::array<detail::Axis, Rank> axes_{};
  Domain<Rank> domain_;
};

// The functions below take effect at once, not with a step, and may not be used in a body.

// Makes an array of zeros, which takes no space until it is written. Throws if the name is taken,
// or the user's quota would be passed.
template <ElementValue T, int Rank>
Array<T, Rank> create(const std::string& name, const Domain<Rank>& domain,
                      const Attributes& attributes = {}) {
  return Array<T, Rank>(detail::create(name, element_type_of<T>, domain.erased(), attributes));
}

// Throws if there is no such array, or it has another type or rank.
template <ElementValue T, int Rank>
Array<T, Rank> open(const std::string& name) {
  return Array<T, Rank>(detail::open(name, element_type_of<T>, Rank));
}

// Deletes an array, and returns whether there was one. Its handles throw from then on, even if
// undelete() brings it back. Not for use in a step.
bool remove(const std::string& name);
// The same, but it keeps nothing to bring back, not even what was removed under the name before.
bool remove_now(const std::string& name);

// These three take a name, or a prefix that ends in "/" for the arrays under it that are not tags,
// or "PREFIX/@TAG" for those that are. Each does all or nothing, and throws if a name is taken or
// the quota would be passed. What they make is private. Not for use in a step.

// Copies arrays as they are at one instant, with their attributes and coordinates. A copy shares
// its original's blocks on the disks until either is written.
void copy(const std::string& from, const std::string& to);
// Makes copies that can never change, named "NAME@TAG". They outlive their originals.
void create_tag(const std::string& from, const std::string& tag);
// Brings back what was last removed or replaced under a name, as `to` if that is given. An array is
// kept for seven days, unless the operator has set another time or its room is needed.
void undelete(const std::string& name, const std::optional<std::string>& to = std::nullopt);

// Throws if there is no array `from`, or there is one `to`. Handles stay valid.
void rename(const std::string& from, const std::string& to);

// Makes all the changes or none. Only the array's owner and the operator may. Throws Conflict
// unless each attribute in `expected` still has that value, where an absent one counts as empty.
void set_attributes(const std::string& name, const AttributeChanges& changes,
                    const Attributes& expected = {});

// An array is private to the user who created it. This lets `user`, or kEverybody, read it, or read
// and write it; Right::none takes that away again. Only its owner and the operator may.
// If it lowers a right, it throws unless every group confirms that. The change then stays saved.
void share(const std::string& name, const std::string& user, Right right);

Description describe(const std::string& name);

// The arrays and tags that this user may read and whose names begin with `prefix`, in order.
std::vector<Description> list(const std::string& prefix = "");
// Those that undelete() could bring back, in the order of their removal.
std::vector<Description> list_deleted(const std::string& prefix = "");

}  // namespace tarn
