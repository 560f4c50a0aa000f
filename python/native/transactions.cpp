#include "native/transactions.hpp"

#include "caller/library/report.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::python {
namespace {

struct SharedOwnWrite {
  std::shared_ptr<library::OwnWrite> write;
};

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

Sources sources_of(const std::vector<SharedOrigin>& origins) {
  Sources sources;
  for (const SharedOrigin& one : origins) sources.origins.insert(one.origin);
  return sources;
}

void run_reading(Sources sources, std::function<void()> work, Effect effect) {
  const ReadSet::All sets = sets_from("readers");
  std::erase_if(sources.arrays, [](const Sources::Handle& array) { return is_unseen(array.id); });
  const std::string line =
      string_in(call_python(Object::imported("tarn._errors").attribute("users_line")));
  run(effect, [sets, line, sources = std::move(sources), work = std::move(work)] {
    library::users_line() = line;
    ReadSet::note_read(sets, sources);
    library::preparing(work);
  });
}

void run_getting(Sources sources, std::function<void(const ReadSet::Get&)> work) {
  const ReadSet::All sets = sets_from("readers");
  const Sources::Handle array = sources.arrays.extract(sources.arrays.begin()).value();
  run(Effect::kReads, [sets, sources, array, work = std::move(work)] {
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
  const auto own = from_python<std::optional<SharedOwnWrite>>(
      call_python(Object::imported("tarn._origins").attribute("own_write")));
  run(Effect::kWrites, [own, slot = handle.array.slot(), work = std::move(work)] {
    own ? own->write->make(slot, work) : work();
  });
}

void define_transactions(const Scope& module) {
  module.add_class<SharedOrigin>("tarn._native.Origin")
      .property("id", [](const SharedOrigin& self) { return number(self.origin->array.id); })
      .property("name", [](const SharedOrigin& self) { return self.origin->array.name; })
      .property("description",
                [](const SharedOrigin& self) { return self.origin->array.description; })
      .property("is_waived", [](const SharedOrigin& self) { return self.origin->is_waived.load(); })
      .def("waive", [](const SharedOrigin& self) { self.origin->is_waived = true; })
      .def("set_state", [](const SharedOrigin& self, Index state) { self.origin->state = state; })
      .def("renewed",
           [](const SharedOrigin& self, const SharedOrigin& now) {
             self.origin->renew(*now.origin);
             return SharedOrigin{self.origin->next};
           })
      .def("has_only_own_writes",
           [](const SharedOrigin& self, const SharedOrigin& now) {
             return call(Effect::kReads,
                         [self, now] { return self.origin->has_only_own_writes(*now.origin); });
           })
      .def("can_be_checked",
           [](const SharedOrigin& self) {
             return call(Effect::kReads, [self] { return self.origin->can_be_checked(); });
           })
      .def("is_unchanged", [](const SharedOrigin& self) {
        return call(Effect::kReads, [self] { return self.origin->is_unchanged(); });
      });
  module.def("glance", [](const Handle& array) {
    return call(Effect::kReads, [source = Sources::Handle(array.record, array.array.slot())] {
      return SharedOrigin{library::Origin::glance(source)};
    });
  });
  module.add_class<SharedOwnWrite>("tarn._native.OwnWrite")
      .def("__new__",
           [](const Object& /*type*/, const SharedOrigin& before) {
             return SharedOwnWrite{std::make_shared<library::OwnWrite>(*before.origin)};
           })
      .def("was_alone", [](const SharedOwnWrite& self) {
        return call(Effect::kReads, [self] { return self.write->was_alone(); });
      });
  module.add_class<SharedReadSet>("tarn._native.ReadSet")
      .def("__new__",
           [](const Object& /*type*/, bool shares_snapshot) {
             return SharedReadSet{std::make_shared<ReadSet>(shares_snapshot)};
           })
      .def("note_outset",
           [](const SharedReadSet& self) {
             run(Effect::kReads, [self] { self.set->note_outset(); });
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
      .def("note_array",
           [](const SharedReadSet& self, const Handle& array) {
             run(Effect::kReads,
                 [self, sources = sources_of(array)] { ReadSet::note_read({self.set}, sources); });
           })
      .def("note_origins",
           [](const SharedReadSet& self, const std::vector<SharedOrigin>& origins) {
             ReadSet::note_read({self.set}, sources_of(origins));
           })
      .def("origins",
           [](const SharedReadSet& self) {
             std::vector<SharedOrigin> all;
             for (const auto& origin : self.set->origins()) all.push_back({origin});
             return all;
           })
      .def("unlock", [](const SharedReadSet& self) { self.set->unlock(); })
      .def("end", [](const SharedReadSet& self) { self.set->end(); });
}

}  // namespace tarn::python
