// An array whose element type and rank are known only at run time.
#pragma once

#include <span>
#include <string>

#include "caller/dynamic/shape.hpp"
#include "caller/library/records.hpp"
#include "tarn/array.hpp"

namespace tarn::dynamic {

// Behaves as tarn::Array does.
class Array {
 public:
  // An empty `block` gives the default shape.
  static Array create(const std::string& name, ElementType type, const Shape& extents,
                      const Attributes& attributes = {},
                      Distribution distribution = Distribution::block, const Shape& block = {});
  static Array open(const std::string& name);
  Array(const detail::AnyArray& array, ElementType type) : array_(array), type_(type) {}
  // A handle on nothing.
  Array() = default;

  ElementType type() const { return type_; }
  int rank() const { return array_.domain.rank; }
  Shape extents() const { return narrowed(array_.domain.extents); }
  Shape block() const { return narrowed(array_.domain.block); }
  Distribution distribution() const { return array_.domain.distribution; }
  const detail::AnyArray& erased() const { return array_; }
  detail::Slot slot() const { return array_.slot; }

  void get(const Region& region, std::span<std::byte> values) const;
  void put(const Region& region, std::span<const std::byte> values) const;

  // Returns `function(typed)`, where `typed` is this array with leading axes of extent 1 added up
  // to rank 4. So code is compiled once for each type, not for each rank as well.
  template <class Function>
  decltype(auto) visit(Function&& function) const {
    return with_element_type(type_, [&]<class T>(T) { return function(as<T>()); });
  }
  template <class T>
  tarn::Array<T, kMaxRank> as() const {
    return tarn::Array<T, kMaxRank>(array_);
  }

 private:
  Shape narrowed(const Point<kMaxRank>& wide) const { return {wide.end() - rank(), wide.end()}; }

  detail::AnyArray array_;
  ElementType type_{};
};

// An empty `block` gives the default shape.
detail::AnyDomain domain_of(const Shape& extents, Distribution distribution, const Shape& block);

// The block that Domain::growing() asks for.
Shape growing_block(const Shape& extents);

// `shape`, with `fill` for the leading axes that it lacks.
Point<kMaxRank> widened(const Shape& shape, Index fill);
Box<kMaxRank> box_of(const Region& region);

// Runs `work` as a step, and again if need be, but never inside another. It may write only hidden
// arrays of its own.
void in_one_snapshot(const std::function<void()>& work);

// Text that no other call, in any process, returns.
std::string unique_token();

// Runs `removal`, of something that the cluster would remove in time, and ignores its errors. It is
// skipped if one has just waited for the cluster in vain, as each would wait again, or if an error
// is being thrown and the catalog does not answer.
void tidy_up(const std::function<void()>& removal);

// Owns a name that listings hide. An array that still has this name is removed on destruction, or
// else by the cluster, once it has heard nothing from this program for ten minutes.
class PendingName {
 public:
  PendingName();
  PendingName(const PendingName&) = delete;
  PendingName& operator=(const PendingName&) = delete;
  ~PendingName();

  const std::string& text() const { return text_; }
  // Says that its array has been renamed, so that there is nothing to remove.
  void give_up() { is_held_ = false; }

 private:
  std::string text_;
  bool is_held_ = true;
};

}  // namespace tarn::dynamic
