// Python's objects, through its stable interface alone, so that one build suits every version.
// Everything in this folder needs the GIL.
#pragma once

#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <exception>
#include <string>
#include <string_view>
#include <utility>

namespace tarn::python {

// A reference that it owns. Python's own calls give new ones, or null if they raise.
class Object {
 public:
  Object() = default;
  // Throws Raised if it is null.
  static Object owning(PyObject* made);
  static Object sharing(PyObject* other) { return Object(Py_XNewRef(other)); }
  static Object none() { return sharing(Py_None); }
  static Object imported(const char* module) { return owning(PyImport_ImportModule(module)); }
  static Object bytes(std::string_view text) {
    return owning(PyBytes_FromStringAndSize(text.data(), std::ssize(text)));
  }

  Object(const Object& other) : pointer_(Py_XNewRef(other.pointer_)) {}
  Object(Object&& other) noexcept : pointer_(other.release()) {}
  Object& operator=(Object other) noexcept {
    std::swap(pointer_, other.pointer_);
    return *this;
  }
  ~Object() { Py_XDECREF(pointer_); }

  PyObject* get() const { return pointer_; }
  PyObject* release() { return std::exchange(pointer_, nullptr); }
  bool is_none() const { return pointer_ == Py_None; }
  bool is_text() const { return PyUnicode_Check(pointer_) != 0; }
  bool is_list() const { return PyList_Check(pointer_) != 0; }
  bool is_tuple() const { return PyTuple_Check(pointer_) != 0; }

  Object attribute(const char* name) const {
    return owning(PyObject_GetAttrString(pointer_, name));
  }
  void set_attribute(const char* name, const Object& value) const;
  void set_item(const Object& key, const Object& value) const;

 private:
  friend class Raised;
  explicit Object(PyObject* pointer) : pointer_(pointer) {}

  PyObject* pointer_ = nullptr;
};

// Carries the exception that Python has just raised.
class Raised : public std::exception {
 public:
  Raised() { PyErr_Fetch(&type_.pointer_, &value_.pointer_, &traceback_.pointer_); }
  static Raised as(PyObject* type, const std::string& message) {
    PyErr_SetString(type, message.c_str());
    return {};
  }

  void raise_again() { PyErr_Restore(type_.release(), value_.release(), traceback_.release()); }

 private:
  Object type_;
  Object value_;
  Object traceback_;
};

inline Object Object::owning(PyObject* made) {
  if (made == nullptr) throw Raised();
  return Object(made);
}

inline void Object::set_attribute(const char* name, const Object& value) const {
  if (PyObject_SetAttrString(pointer_, name, value.get()) != 0) throw Raised();
}

inline void Object::set_item(const Object& key, const Object& value) const {
  if (PyObject_SetItem(pointer_, key.get(), value.get()) != 0) throw Raised();
}

}  // namespace tarn::python
