#include "any_arrays.hpp"

namespace tarn::scenario {
namespace {

using detail::from_bits;
using detail::narrow;
using detail::to_bits;

// Calls `function(array, index)` with the handle's own types.
template <class Function>
auto with_array(const Handle& handle, const Point4& index, Function function) {
  return with_element_type(handle.type, [&]<class T>(T) {
    return with_rank(handle.array.domain.rank, [&](auto rank) {
      return function(Array<T, rank>(handle.array), narrow<rank>(index));
    });
  });
}

}  // namespace

std::vector<Bits> Handle::get(const Box<kMaxRank>& box) const {
  return with_array(*this, box.first, [&]<class T, int Rank>(Array<T, Rank> typed, auto first) {
    const std::vector<T> values = typed.get({first, narrow<Rank>(box.extents)});
    std::vector<Bits> bits(values.size());
    std::ranges::transform(values, bits.begin(), to_bits<T>);
    return bits;
  });
}

void Handle::put(const Box<kMaxRank>& box, const std::vector<Bits>& values) const {
  with_array(*this, box.first, [&]<class T, int Rank>(Array<T, Rank> typed, auto first) {
    std::vector<T> given(values.size());
    std::ranges::transform(values, given.begin(), from_bits<T>);
    typed.put({first, narrow<Rank>(box.extents)}, given);
  });
}

Bits ClusterMemory::read(int array, const Point4& index) {
  return with_array(handles_.at(array), index,
                    []<class T, int Rank>(Array<T, Rank> a, auto at) { return to_bits<T>(a[at]); });
}

void ClusterMemory::assign(int array, const Point4& index, Bits value) {
  with_array(handles_.at(array), index,
             [&]<class T, int Rank>(Array<T, Rank> a, auto at) { a[at] = from_bits<T>(value); });
}

void ClusterMemory::add(int array, const Point4& index, Bits increment) {
  with_array(handles_.at(array), index, [&]<class T, int Rank>(Array<T, Rank> a, auto at) {
    a[at] += from_bits<T>(increment);
  });
}

std::uint64_t ClusterMemory::call(int array, const Point4& index, const Script& rest) {
  const auto body = [handles = handles_](const Script& script) {
    ClusterMemory memory(handles);
    return script.run(memory);
  };
  return with_array(handles_.at(array), index,
                    [&](auto a, auto at) { return on(a[at], body, rest); });
}

}  // namespace tarn::scenario
