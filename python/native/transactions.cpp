#include "native/transactions.hpp"

#include "store/catalog/hidden_names.hpp"

namespace tarn::python {
namespace {

struct UnseenArrays {
  std::mutex mutex;
  std::multiset<ArrayId> ids;
};

// It is never destroyed, as calls may outlast the interpreter.
UnseenArrays& unseen_arrays() {
  static auto* const kArrays = new UnseenArrays;
  return *kArrays;
}

bool is_unseen(ArrayId array) {
  const std::lock_guard lock(unseen_arrays().mutex);
  return unseen_arrays().ids.contains(array);
}

Object ask_python(const char* function) {
  return call_python(Object::imported("tarn._transactions").attribute(function));
}

ReadSet::All sets_from(const char* function) {
  ReadSet::All sets;
  for (const Object& one : items_of(ask_python(function)))
    sets.push_back(from_python<SharedReadSet>(one).set);
  return sets;
}

}  // namespace

Unseen::Unseen(ArrayId array) : array_(array) {
  const std::lock_guard lock(unseen_arrays().mutex);
  unseen_arrays().ids.insert(array);
}

Unseen::~Unseen() {
  const std::lock_guard lock(unseen_arrays().mutex);
  unseen_arrays().ids.extract(array_);
}

Sources sources_of(const Handle& handle) {
  return {{Sources::Handle(handle.record, handle.array.slot())}};
}

void run_reading(Sources sources, std::function<void()> work, Effect effect) {
  std::erase_if(sources.arrays, [](const Sources::Handle& array) { return is_unseen(array.id); });
  run(effect, [sets = sets_from("readers"), sources = std::move(sources), work = std::move(work)] {
    ReadSet::note_read(sets, sources);
    library::preparing(work);
  });
}

void run_getting(Sources sources, std::function<void(const ReadSet::Get&)> work) {
  const Sources::Handle array = sources.arrays.extract(sources.arrays.begin()).value();
  run(Effect::kReads, [sets = sets_from("readers"), sources, array, work = std::move(work)] {
    ReadSet::note_read(sets, sources);
    work(sets.empty() || is_unseen(array.id) ? nullptr : ReadSet::note_boxes(sets, array));
  });
}

ReadSet::All catalog_readers() { return sets_from("catalog_readers"); }

void allow_change() { ask_python("allow_change"); }

void run_writing(const Handle& handle, std::function<void()> work) {
  if (catalog::is_pending(handle.record.name))
    return run(Effect::kWrites, [work = std::move(work)] { library::preparing(work); });
  allow_change();
  run(Effect::kWrites, std::move(work));
}

void define_transactions(const Scope& module) {
  module.add_class<SharedReadSet>("tarn._native.ReadSet")
      .def("__new__",
           [](const Object& /*type*/, bool shares_snapshot) {
             return SharedReadSet{std::make_shared<ReadSet>(shares_snapshot)};
           })
      .def("confirm",
           [](const SharedReadSet& self) { run(Effect::kReads, [self] { self.set->confirm(); }); })
      .def("fix_instant",
           [](const SharedReadSet& self) {
             run(Effect::kReads, [self] { self.set->fix_instant(); });
           })
      .def("explain_failure",
           [](const SharedReadSet& self) {
             run(Effect::kReads, [self] { self.set->explain_failure(); });
           })
      .def("for_next_try",
           [](const SharedReadSet& self) {
             const auto next = call(Effect::kReads, [self] { return self.set->for_next_try(); });
             return next ? std::optional(SharedReadSet{next}) : std::nullopt;
           })
      .def("unlock", [](const SharedReadSet& self) { self.set->unlock(); })
      .def("end", [](const SharedReadSet& self) { self.set->end(); });
}

}  // namespace tarn::python
