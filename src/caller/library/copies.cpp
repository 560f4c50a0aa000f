// Copying, tagging, removing and undeleting arrays.
#include <algorithm>

#include "caller/library/records.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/loops/own_changes.hpp"
#include "tarn/array.hpp"
#include "tarn/error.hpp"

namespace tarn {
namespace {

// Waits for the earlier steps to be saved.
loops::Program& outside_steps(const char* function, std::string_view why) {
  loops::Program& program = library::program(function);
  if (library::open_step() != nullptr)
    throw Error(fmt::format("{} can't be used inside a step, {}", function, why));
  library::finish_saves();
  return program;
}

// The array that had a name may have been renamed before the name's removal. If the catalog doesn't
// answer, the array's next use will tell.
bool is_gone(loops::Program& program, ArrayId array) {
  const auto names = program.connection->ask<catalog::NamesOf::Reply>(
      [&](store::Client& store, auto done) { store.names_of({array}, std::move(done)); });
  return names.ok() && names->empty();
}

bool remove_by(void (store::Client::*removal)(std::string, Done<bool>), const char* function,
               const std::string& name) {
  loops::Program& program =
      outside_steps(function, "which may still need the array. Remove it after the step");
  const std::optional<library::Record> record = library::find_record(name);
  const bool removed =
      library::checked(fmt::format("removing \"{}\"", name),
                       program.connection->ask<bool>([&](store::Client& store, auto done) {
                         (store.*removal)(name, std::move(done));
                       }));
  if (!record || !program.arrays.find(record->id))
    loops::own_changes().note_clearing(name, removed);
  if (record && is_gone(program, record->id)) {
    program.arrays.forget(record->id);
    loops::own_changes().forget(record->id);
  }
  if (removed) program.note_garbage();
  return removed;
}

void make_copies(const char* function, const std::string& what, const catalog::StartCopy& start) {
  loops::Program& program =
      outside_steps(function, "whose writes it would miss. Use it after the step");
  library::checked(what, program.connection->ask([&](store::Client& store, auto done) {
    store.copy(start, std::move(done));
  }));
}

}  // namespace

bool remove(const std::string& name) {
  return remove_by(&store::Client::remove, "tarn::remove", name);
}

bool remove_now(const std::string& name) {
  return remove_by(&store::Client::remove_now, "tarn::remove_now", name);
}

void copy(const std::string& from, const std::string& to) {
  make_copies("tarn::copy", fmt::format(R"(copying "{}" to "{}")", from, to), {from, to});
}

void create_tag(const std::string& from, const std::string& tag) {
  make_copies("tarn::create_tag", fmt::format("tagging \"{}\"", from), {.from = from, .tag = tag});
}

void undelete(const std::string& name, const std::optional<std::string>& to) {
  loops::Program& program =
      outside_steps("tarn::undelete", "which can't take it back. Use it before the step");
  library::checked(fmt::format("undeleting \"{}\"", name),
                   program.connection->ask([&](store::Client& store, auto done) {
                     store.undelete({name, to}, std::move(done));
                   }));
}

std::vector<Description> list_deleted(const std::string& prefix) {
  const auto records = library::checked(
      "listing deleted arrays",
      library::program("tarn::list_deleted")
          .connection->ask<std::vector<library::Record>>([&](store::Client& store, auto done) {
            store.list_deleted(prefix, std::move(done));
          }));
  std::vector<Description> descriptions;
  std::ranges::transform(records, std::back_inserter(descriptions), library::description_of);
  return descriptions;
}

}  // namespace tarn
