// Gives a module its functions and classes. Their arguments go by position only.
#pragma once

#include <functional>

#include "native/binding/conversions.hpp"

namespace tarn::python {

// Runs `work`. If that throws, it gives null, having raised Python's form of the exception.
PyObject* guarded(const std::function<Object()>& work);

// As an attribute of a class, it is a method. `body` is given the tuple of its arguments.
Object callable_of(std::function<Object(const Object&)> body);

template <class Result, class... Parameters>
Object function_of(std::function<Result(Parameters...)> function) {
  const auto call = [=]<std::size_t... kPositions>(const Object& given,
                                                   std::index_sequence<kPositions...>) {
    [[maybe_unused]] const std::vector<Object> items = items_of(given, sizeof...(kPositions));
    if constexpr (std::is_void_v<Result>) {
      function(from_python<std::remove_cvref_t<Parameters>>(items[kPositions])...);
      return Object::none();
    } else {
      return to_python(
          function(from_python<std::remove_cvref_t<Parameters>>(items[kPositions])...));
    }
  };
  return callable_of(
      [=](const Object& given) { return call(given, std::index_sequence_for<Parameters...>()); });
}

// A module or a class.
class Scope {
 public:
  explicit Scope(Object scope) : scope_(std::move(scope)) {}

  template <class Value>
  const Scope& value(const char* name, Value given) const {
    scope_.set_attribute(name, to_python(std::move(given)));
    return *this;
  }

  template <class Function>
  const Scope& def(const char* name, Function function) const {
    return value(name, function_of(std::function(std::move(function))));
  }
  template <class T, class Result, class... Parameters>
  const Scope& def(const char* name, Result (T::*method)(Parameters...)) const {
    return value(name, function_of(std::function<Result(T&, Parameters...)>(method)));
  }

  template <class Function>
  const Scope& property(const char* name, Function function) const {
    const Object getter = function_of(std::function(std::move(function)));
    return value(name, call_python(Object::imported("builtins").attribute("property"), getter));
  }

  // Python can make one only if it is given a `__new__`. The name is a literal, with the module's.
  template <class T>
  Scope add_class(const char* name) const {
    const Object type = new_type(name, [](PyObject* self) {
      delete static_cast<T*>(reinterpret_cast<Instance*>(self)->value);
      free_instance(self);
    });
    type_of<T> = reinterpret_cast<PyTypeObject*>(Object(type).release());
    return Scope(type);
  }

  template <class Enum>
  void add_enum(const char* name, const std::vector<std::pair<const char*, Enum>>& members) const {
    std::vector<std::pair<const char*, int>> numbers;
    numbers.reserve(members.size());
    for (const auto& [word, member] : members) numbers.emplace_back(word, static_cast<int>(member));
    value(name, call_python(Object::imported("enum").attribute("IntEnum"), name, numbers));
  }

  static void free_instance(PyObject* self);

 private:
  Object new_type(const char* name, destructor destroy) const;

  Object scope_;
};

}  // namespace tarn::python
