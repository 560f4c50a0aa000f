#include "caller/library/step_names.hpp"

#include <algorithm>

#include "caller/library/runtime.hpp"
#include "store/blocks/protocol.hpp"
#include "store/catalog/numbering.hpp"
#include "store/catalog/second_hand.hpp"
#include "store/client/cluster.hpp"

namespace tarn::library {
namespace {

using blocks::NameUse;

Status partly_lapsed() {
  return fault(Code::kInvalid,
               "it was saved before, and some of the arrays that it wrote have since been removed, "
               "but not all. So it can neither be skipped nor run again, and has written nothing. "
               "Remove the others too, or give it a new name");
}

Status replaced(const std::string& name) {
  return fault(Code::kInvalid,
               "it was saved before, but the \"{0}\" that it wrote has since been renamed, and "
               "another array is now \"{0}\". So it can neither be skipped nor run again, and has "
               "written nothing. Give it a new name",
               name);
}

Result<catalog::NamesOf::Reply> names_of(loops::Program& program, std::set<ArrayId> arrays) {
  if (arrays.empty()) return catalog::NamesOf::Reply{};
  return program.connection->ask<catalog::NamesOf::Reply>(
      [&](store::Client& store, auto done) { store.names_of(std::move(arrays), std::move(done)); });
}

// Any program may have renamed them since this one opened them. It leaves out those that are gone.
blocks::Written with_last_names(const catalog::NamesOf::Reply& histories) {
  blocks::Written named;
  for (const auto& [array, names] : histories)
    if (!names.empty()) named[array] = names.back();
  return named;
}

}  // namespace

// A step that wrote nothing gives no sign of which arrays are its job's. So if any that it could
// have written is gone, it runs, and what it writes now decides.
NamedTry::NamedTry(loops::Program& program, const std::string& name)
    : program_(program),
      name_(name),
      what_(fmt::format("the step named \"{}\"", name)),
      record_(checked(
          what_, program.connection->ask<blocks::NameRecord>([&](store::Client& store, auto done) {
            store.use_of_name(name, std::move(done));
          }))) {
  if (record_.use == NameUse::kPartlyLapsed && !record_.is_idle) raise(what_, partly_lapsed());
  if (record_.use != NameUse::kApplied) return;
  if (record_.has_lost_writes) raise(what_, store::saved_in_part());
  if (record_.is_unlisted()) {
    is_skipped_ = std::ranges::all_of(program.arrays.census().live, [](const auto& open) {
      return catalog::is_from_before_runs(open.second->spec.id);
    });
    return;
  }
  // A job that is run again would go on as if the new array held the step's results.
  const std::optional<std::string> replacement = find_replacement();
  if (replacement && !record_.is_idle) raise(what_, replaced(*replacement));
  is_skipped_ = !record_.is_idle || (!replacement && !record_.wrote.empty());
}

std::optional<std::string> NamedTry::find_replacement() const {
  std::set<ArrayId> arrays;
  for (const auto& [array, then] : record_.wrote) arrays.insert(array);
  catalog::NamesOf::Reply histories = checked(what_, names_of(program_, std::move(arrays)));
  for (const auto& [array, then] : record_.wrote) {
    const std::vector<std::string>& names = histories[array];
    std::set<std::string> since(std::find(names.rbegin(), names.rend(), then).base(), names.end());
    if (!then.empty()) since.insert(then);
    if (!names.empty()) since.erase(names.back());
    for (const std::string& name : since) {
      const Result<catalog::ArrayInfo> now = program_.connection->ask<catalog::ArrayInfo>(
          [&](store::Client& store, auto done) { store.open(name, std::move(done)); });
      if (now.code() != Code::kNotFound && checked(what_, now).id != array) return name;
    }
  }
  return std::nullopt;
}

std::optional<store::Naming> NamedTry::naming_for(const std::set<ArrayId>& written) const {
  store::Naming naming{.is_reused = record_.use != NameUse::kFree,
                       .attempt = {record_.as_of, written.empty(), record_.is_unlisted()}};
  if (written.empty()) {
    if (record_.is_unlisted()) return std::nullopt;
    std::set<ArrayId> open;
    for (const auto& [slot, array] : program_.arrays.census().live)
      if (open.size() < blocks::kMaxNamedArrays) open.insert(array->spec.id);
    naming.wrote = with_last_names(checked(what_, names_of(program_, open)));
    if (record_.is_idle && naming.wrote == record_.wrote) return std::nullopt;
    return naming;
  }
  const auto is_old = [&](ArrayId array) {
    return record_.is_unlisted() ? catalog::is_from_before_runs(array)
                                 : record_.is_idle && record_.wrote.contains(array);
  };
  if (std::ranges::all_of(written, is_old)) return std::nullopt;
  if (std::ranges::any_of(written, is_old))
    raise(what_,
          fault(Code::kInvalid,
                "it was saved before, with no record of any writes, and of the arrays that it "
                "writes now some are new since then, but not all. So it can neither be "
                "skipped nor saved, and has written nothing. Remove the others too, or give "
                "it a new name"));
  const catalog::NamesOf::Reply histories = checked(what_, names_of(program_, written));
  if (has_written_second_hand(histories)) {
    if (NamedTry(program_, name_).is_skipped()) return std::nullopt;  // A rival has just saved it.
    raise(what_, catalog::saved_in_original());
  }
  naming.wrote = with_last_names(histories);
  for (const ArrayId array : written) naming.wrote.try_emplace(array);
  return naming;
}

// The save would meet only the receipts in the groups that it writes, which may be others now.
bool NamedTry::has_written_second_hand(const catalog::NamesOf::Reply& histories) const {
  std::vector<blocks::HasWrites> requests;
  for (const auto& [id, names] : histories) {
    if (names.empty() || names.front() != catalog::kSecondHandMark) continue;
    const loops::Arrays::Pointer known = program_.arrays.find(id);
    if (!known) continue;
    const loops::Arrays::Pointer array =
        program_.arrays.in_last_tier(known, *program_.connection->map());
    for (const GroupId group : array->groups) requests.push_back({group, name_, {id}});
  }
  if (requests.empty()) return false;
  const std::vector<bool> found = checked(
      what_, program_.connection->ask<std::vector<bool>>([&](store::Client& store, auto done) {
        store.cluster().call_all(requests, std::move(done));
      }));
  std::set<ArrayId> holders;
  for (std::size_t k = 0; k < found.size(); ++k)
    if (found[k]) holders.insert(requests[k].arrays.front());
  // Groups also say yes of an array that has been removed meanwhile.
  return !checked(what_, names_of(program_, std::move(holders))).empty();
}

}  // namespace tarn::library
