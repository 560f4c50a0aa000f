// Refuses a type that has a `mutable` member, which no type trait shows.
//
// Each worker, and sometimes each row, has its own copy of a body and its arguments, so a write to
// one would be seen by some iterations and not by others. The compiler knows of such a member,
// since it must then put even a constant of that type in writable memory.
#pragma once

#include <type_traits>

namespace tarn::detail {

template <class T>
union Specimen {
  char none = 1;
  T value;
};

// Ends the program, naming the type, if the specimen can be written.
bool require_read_only(const void* specimen, const char* signature);

template <class T>
bool examine_specimen() {
  static const Specimen<T> kSpecimen{.none = 1};
  return require_read_only(&kSpecimen, __PRETTY_FUNCTION__);
}

// It is initialised before `main`.
template <class T>
inline const bool kHasNoMutableMember = examine_specimen<T>();

template <class T>
constexpr void refuse_mutable_members() {
  if constexpr (!std::is_scalar_v<T>) static_cast<void>(&kHasNoMutableMember<T>);
}

}  // namespace tarn::detail
