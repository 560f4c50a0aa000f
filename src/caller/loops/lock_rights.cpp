#include "caller/loops/lock_rights.hpp"

namespace tarn::loops {
namespace {

using Listing = std::vector<catalog::ArrayInfo>;

// Empty if it is gone, or if this user can't read it, which taking the lock then reports.
Result<Listing> look_up(Connection& connection, const workspace::ArraySpec& array) {
  const auto named = connection.ask<catalog::ArrayInfo>(
      [&](store::Client& store, auto done) { store.open(array.name, std::move(done)); });
  if (named.ok() && named->id == array.id) return Listing{*named};
  if (!named.ok() && named.code() != Code::kNotFound && named.code() != Code::kDenied)
    return named.status();
  // It may have been renamed.
  auto all = connection.ask<Listing>(
      [](store::Client& store, auto done) { store.list("", std::move(done)); });
  if (all.ok()) std::erase_if(*all, [&](const auto& other) { return other.id != array.id; });
  return all;
}

}  // namespace

Status check_may_lock(Program& program, const std::set<ArrayId>& arrays) {
  const std::string& user = program.connection->user();
  if (user.empty()) return {};
  const Arrays::Census census = program.arrays.census();
  for (const auto& [slot, array] : census.live) {
    if (!arrays.contains(array->spec.id)) continue;
    const Result<Listing> found = look_up(*program.connection, array->spec);
    if (!found.ok()) return found.status();
    for (const catalog::ArrayInfo& info : *found) {
      if (catalog::Grant{info.owner, info.shares}.right_of(user) == Right::write) continue;
      return fault(Code::kDenied,
                   "{} may only read \"{}\", and so may not lock it. Leave it out of "
                   "tarn::exclusive, or ask {} for the right to write it",
                   user, info.name, catalog::name_of_user(info.owner));
    }
  }
  return {};
}

}  // namespace tarn::loops
