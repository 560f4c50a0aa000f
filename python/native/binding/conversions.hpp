// Turns Python's values into C++'s and back. A class that isn't listed here has a type of its own.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <variant>
#include <vector>

#include "native/binding/object.hpp"

namespace tarn::python {

// What each object of those types is.
struct Instance {
  PyObject head;
  void* value;
};
template <class T>
inline PyTypeObject* type_of = nullptr;

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Parts>
inline constexpr bool kIs<Template<Parts...>, Template> = true;

template <class T>
inline constexpr bool kIsTuple = kIs<T, std::tuple> || kIs<T, std::pair>;
template <class T>
inline constexpr bool kHasOwnType =
    std::is_class_v<T> && !std::is_same_v<T, Object> && !std::is_same_v<T, std::string> &&
    !kIsTuple<T> && !kIs<T, std::vector> && !kIs<T, std::map> && !kIs<T, std::optional> &&
    !kIs<T, std::variant>;

[[noreturn]] void refuse_type(const Object& given, const char* wanted);
// Of any sequence but text, and of that size if one is given.
std::vector<Object> items_of(const Object& sequence, std::optional<std::size_t> size = {});
std::string string_in(const Object& text_or_bytes);
Object list_of(const std::vector<Object>& items);
Object tuple_of(const std::vector<Object>& items);

template <class T>
bool is_a(const Object& given) {
  return Py_TYPE(given.get()) == type_of<T> &&
         reinterpret_cast<Instance*>(given.get())->value != nullptr;
}

// A class with a type of its own comes by reference.
template <class T>
std::conditional_t<kHasOwnType<T>, T&, T> from_python(const Object& given);

template <class T>
T number_in(const Object& given) {
  T number{};
  if constexpr (std::is_floating_point_v<T>) {
    number = PyFloat_AsDouble(given.get());
  } else if constexpr (std::is_same_v<T, bool>) {
    number = PyObject_IsTrue(given.get()) != 0;
  } else {
    const Object whole = Object::owning(PyNumber_Index(given.get()));
    const auto narrow = [&](auto wide) {
      if (!std::in_range<T>(wide)) refuse_type(given, "a smaller integer");
      number = static_cast<T>(wide);
    };
    std::is_signed_v<T> ? narrow(PyLong_AsLongLong(whole.get()))
                        : narrow(PyLong_AsUnsignedLongLong(whole.get()));
  }
  if (PyErr_Occurred() == nullptr) return number;
  PyErr_Clear();
  refuse_type(given, "a number in range");
}

template <class Variant, std::size_t kFirst = 0>
Variant alternative_in(const Object& given) {
  using First = std::variant_alternative_t<kFirst, Variant>;
  if constexpr (kFirst + 1 < std::variant_size_v<Variant>) {
    try {
      return from_python<First>(given);
    } catch (const Raised&) {
      return alternative_in<Variant, kFirst + 1>(given);
    }
  }
  return from_python<First>(given);
}

template <class Tuple, std::size_t... kPositions>
Tuple tuple_in(const Object& given, std::index_sequence<kPositions...> /*positions*/) {
  const std::vector<Object> items = items_of(given, sizeof...(kPositions));
  return {from_python<std::tuple_element_t<kPositions, Tuple>>(items[kPositions])...};
}

template <class T>
std::conditional_t<kHasOwnType<T>, T&, T> from_python(const Object& given) {
  if constexpr (kHasOwnType<T>) {
    if (!is_a<T>(given)) refuse_type(given, "one of the module's objects");
    return *static_cast<T*>(reinterpret_cast<Instance*>(given.get())->value);
  } else if constexpr (std::is_same_v<T, Object>) {
    return given;
  } else if constexpr (std::is_enum_v<T>) {
    return static_cast<T>(number_in<int>(given));
  } else if constexpr (std::is_arithmetic_v<T>) {
    return number_in<T>(given);
  } else if constexpr (std::is_same_v<T, std::string>) {
    return string_in(given);
  } else if constexpr (kIsTuple<T>) {
    return tuple_in<T>(given, std::make_index_sequence<std::tuple_size_v<T>>());
  } else if constexpr (kIs<T, std::optional>) {
    return given.is_none() ? T() : T(from_python<typename T::value_type>(given));
  } else if constexpr (kIs<T, std::variant>) {
    return alternative_in<T>(given);
  } else if constexpr (kIs<T, std::map>) {
    T all;
    for (const Object& item : items_of(Object::owning(PyMapping_Items(given.get()))))
      all.insert(from_python<std::pair<typename T::key_type, typename T::mapped_type>>(item));
    return all;
  } else {
    T all;
    for (const Object& item : items_of(given))
      all.push_back(from_python<typename T::value_type>(item));
    return all;
  }
}

template <class T>
Object to_python(T value) {
  if constexpr (std::is_same_v<T, Object>) {
    return value;
  } else if constexpr (std::is_same_v<T, bool>) {
    return Object::owning(PyBool_FromLong(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    return Object::owning(PyFloat_FromDouble(value));
  } else if constexpr (std::is_integral_v<T>) {
    return Object::owning(std::is_signed_v<T> ? PyLong_FromLongLong(value)
                                              : PyLong_FromUnsignedLongLong(value));
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    // Files hold text in any encoding.
    const std::string_view text = value;
    return Object::owning(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "replace"));
  } else if constexpr (kIsTuple<T>) {
    return std::apply([](auto&... parts) { return tuple_of({to_python(std::move(parts))...}); },
                      value);
  } else if constexpr (kIs<T, std::optional>) {
    return value ? to_python(std::move(*value)) : Object::none();
  } else if constexpr (kIs<T, std::vector> || kIs<T, std::set>) {
    std::vector<Object> items;
    items.reserve(value.size());
    for (auto& item : value) items.push_back(to_python(std::move(item)));
    const Object list = list_of(items);
    return kIs<T, std::set> ? Object::owning(PySet_New(list.get())) : list;
  } else {
    Object made = Object::owning(PyType_GenericAlloc(type_of<T>, 0));
    reinterpret_cast<Instance*>(made.get())->value = new T(std::move(value));
    return made;
  }
}

template <class... Arguments>
Object call_python(const Object& function, Arguments... arguments) {
  const Object all = to_python(std::tuple(std::move(arguments)...));
  return Object::owning(PyObject_CallObject(function.get(), all.get()));
}

}  // namespace tarn::python
