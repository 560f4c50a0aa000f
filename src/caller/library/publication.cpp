#include "caller/library/publication.hpp"

#include "caller/library/arrays.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/saves.hpp"
#include "caller/loops/own_changes.hpp"

namespace tarn::library {

void publish(const Publication& publication) {
  constexpr std::string_view kWhat = "naming a new array";
  finish_saves();
  loops::Program& running = program(kWhat);
  const store::Unchanged reads = publication.inputs ? *publication.inputs : store::Unchanged{};
  catalog::Publish edit{.terms = {publication.premises, true},
                        .step = publication.step,
                        .foreign = {publication.foreign}};
  for (const auto& [pending, name] : publication.pending_and_final) {
    if (std::ranges::count(publication.replaced, name, &Record::name) == 0 || name.starts_with('.'))
      check_new_name(kWhat, name);
    edit.renames.push_back({pending, name});
  }
  for (const Record& old : publication.replaced)
    edit.replacing.lengths[old.id] = old.layout.length();
  for (const ArrayId old : edit.step.continued)
    if (loops::own_changes().is_overwritten(old)) edit.step.later.renewed.insert(old);
  checked(kWhat, running.connection->ask([&](store::Client& store, auto done) {
    store.publish(edit, reads, std::move(done));
  }));
  for (const Record& old : publication.replaced) {
    running.arrays.forget(old.id);
    loops::own_changes().forget(old.id);
  }
  if (edit.step.name.empty())
    for (const auto& [name, had_array] : publication.cleared)
      loops::own_changes().note_clearing(name, had_array);
  if (!publication.replaced.empty()) running.note_garbage();
}

}  // namespace tarn::library
