#include "native/binding/definitions.hpp"

#include <cstring>
#include <stdexcept>

#include "tarn/error.hpp"

namespace tarn::python {
namespace {

using Body = std::function<Object(const Object&)>;

Body& body_of(PyObject* self) {
  return *static_cast<Body*>(reinterpret_cast<Instance*>(self)->value);
}

PyObject* call_body(PyObject* self, PyObject* arguments, PyObject* keywords) {
  return guarded([&] {
    if (keywords != nullptr && PyDict_Size(keywords) > 0)
      throw Raised::as(PyExc_TypeError, "this function takes no keywords");
    return body_of(self)(Object::sharing(arguments));
  });
}

PyObject* bind_to(PyObject* self, PyObject* instance, PyObject* /*type*/) {
  if (instance == nullptr || instance == Py_None) return Py_NewRef(self);
  return guarded([&] {
    static PyObject* const kMethod = Object::imported("types").attribute("MethodType").release();
    return Object::owning(PyObject_CallFunctionObjArgs(kMethod, self, instance, nullptr));
  });
}

void destroy_body(PyObject* self) {
  delete &body_of(self);
  Scope::free_instance(self);
}

Object type_with(const char* name, std::vector<PyType_Slot> slots, unsigned flags) {
  slots.push_back({});
  PyType_Spec spec{name, sizeof(Instance), 0, flags, slots.data()};
  return Object::owning(PyType_FromSpec(&spec));
}

template <class... Arguments>
void raise_tarns(const char* type, Arguments... arguments) {
  const Object kind = Object::imported("tarn._errors").attribute(type);
  PyErr_SetObject(kind.get(), call_python(kind, std::move(arguments)...).get());
}

Object raising_tarns_errors(const std::function<Object()>& work) {
  try {
    return work();
  } catch (const OutcomeUnknown& error) {
    raise_tarns("OutcomeUnknown", error.what(), error.id());
  } catch (const Conflict& error) {
    raise_tarns("Conflict", error.what());
  } catch (const Error& error) {
    raise_tarns("Error", error.what());
  }
  return {};
}

}  // namespace

// It has no handler for everything, as Python ends a daemon thread by unwinding it.
PyObject* guarded(const std::function<Object()>& work) {
  try {
    return raising_tarns_errors(work).release();
  } catch (Raised& raised) {
    raised.raise_again();
  } catch (const std::bad_alloc&) {
    PyErr_NoMemory();
  } catch (const std::logic_error& error) {
    PyErr_SetString(PyExc_ValueError, error.what());
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_RuntimeError, error.what());
  }
  return nullptr;
}

Object callable_of(Body body) {
  static PyObject* const kType = type_with("tarn._native.Function",
                                           {{Py_tp_call, reinterpret_cast<void*>(call_body)},
                                            {Py_tp_descr_get, reinterpret_cast<void*>(bind_to)},
                                            {Py_tp_dealloc, reinterpret_cast<void*>(destroy_body)}},
                                           Py_TPFLAGS_DISALLOW_INSTANTIATION)
                                     .release();
  Object made = Object::owning(PyType_GenericAlloc(reinterpret_cast<PyTypeObject*>(kType), 0));
  reinterpret_cast<Instance*>(made.get())->value = new Body(std::move(body));
  return made;
}

void Scope::free_instance(PyObject* self) {
  PyTypeObject* type = Py_TYPE(self);
  PyObject_Free(self);
  Py_DECREF(reinterpret_cast<PyObject*>(type));
}

Object Scope::new_type(const char* name, destructor destroy) const {
  Object type = type_with(name, {{Py_tp_dealloc, reinterpret_cast<void*>(destroy)}}, 0);
  scope_.set_attribute(std::strrchr(name, '.') + 1, type);
  return type;
}

void refuse_type(const Object& given, const char* wanted) {
  PyErr_Clear();
  PyErr_Format(PyExc_TypeError, "expected %s, and got %.200R", wanted, given.get());
  throw Raised();
}

std::vector<Object> items_of(const Object& sequence, std::optional<std::size_t> size) {
  PyObject* const given = sequence.get();
  if (PySequence_Check(given) == 0 || sequence.is_text() || PyBytes_Check(given))
    refuse_type(sequence, "a sequence");
  const Object tuple = Object::owning(PySequence_Tuple(given));
  std::vector<Object> items(PyTuple_Size(tuple.get()));
  if (size && items.size() != *size) refuse_type(sequence, "another number of items");
  for (Py_ssize_t k = 0; k < std::ssize(items); ++k)
    items[k] = Object::sharing(PyTuple_GetItem(tuple.get(), k));
  return items;
}

std::string string_in(const Object& text_or_bytes) {
  PyObject* const given = text_or_bytes.get();
  Py_ssize_t size = PyBytes_Check(given) ? PyBytes_Size(given) : 0;
  const char* text =
      PyBytes_Check(given) ? PyBytes_AsString(given) : PyUnicode_AsUTF8AndSize(given, &size);
  if (text == nullptr) refuse_type(text_or_bytes, "text");
  return {text, static_cast<std::size_t>(size)};
}

Object list_of(const std::vector<Object>& items) {
  Object list = Object::owning(PyList_New(std::ssize(items)));
  for (Py_ssize_t k = 0; k < std::ssize(items); ++k)
    PyList_SetItem(list.get(), k, Object(items[k]).release());
  return list;
}

Object tuple_of(const std::vector<Object>& items) {
  return Object::owning(PyList_AsTuple(list_of(items).get()));
}

}  // namespace tarn::python
