// Refuses to compile a type that has a pointer inside an array, which no type trait shows.
//
// The optimiser knows, because by the aliasing rules a store of a T can change a pointer only if a
// T holds one. It can't tell if a T has an array of char, and so may alias anything. Such a T may
// go to a body, which fails its loop if it follows the pointer, but may not come back as a result.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tarn::detail {

enum class Bystander : std::uintptr_t {};  // No T holds one.

}  // namespace tarn::detail

#ifdef __clang__
namespace tarn::detail {
template <class T, bool kMustSee = false>
constexpr void refuse_hidden_pointers() {}
}  // namespace tarn::detail
#else
// The standard placement new would bring the program's own options with it.
[[gnu::always_inline, gnu::optimize("O2", "strict-aliasing")]] inline void* operator new(
    std::size_t, void* place, tarn::detail::Bystander) {
  return place;
}

namespace tarn::detail {

[[gnu::error(
    "a body, argument or result travels to other machines, so it can't hold an array of pointers, "
    "spans or string views. Pass the data itself, in vectors or strings, as arguments after the "
    "body")]] void
holds_a_pointer();
[[gnu::error(
    "a body's result has a class or union with a char in it, which could hide a pointer into a "
    "worker. Return a struct that has no constructors, private members or unions")]] void
could_hide_a_pointer();

// It is compiled, but never called.
template <class T, bool kMustSee>
[[gnu::used, gnu::optimize("O2", "strict-aliasing"),
  gnu::no_sanitize("address", "thread", "undefined")]] void
look_for_pointers(T* to, const T* from, void* const* pointer, const Bystander* bystander) {
  void* const pointer_before = *pointer;
  const Bystander bystander_before = *bystander;
  ::new (to, Bystander{}) T(*from);
  if (!__builtin_constant_p(*bystander == bystander_before)) {
    if (kMustSee) could_hide_a_pointer();
  } else if (!__builtin_constant_p(*pointer == pointer_before)) {
    holds_a_pointer();
  }
}

template <class T, bool kMustSee = false>
constexpr void refuse_hidden_pointers() {
  if constexpr ((__is_class(T) || __is_union(T)) && sizeof(T) >= sizeof(void*))
    static_cast<void>(&look_for_pointers<T, kMustSee>);
}

}  // namespace tarn::detail
#endif
