#include "store/catalog/unfinished.hpp"

#include "store/catalog/hidden_names.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kSilenceOfTheGone = std::chrono::seconds(8);
constexpr Duration kBetweenLooks = std::chrono::milliseconds(250);

bool is_leased_by_a_program(std::string_view name) {
  return is_token_under(kLeasedPrefix, name) && !name.starts_with(kRestoringPrefix);
}

}  // namespace

void Unfinished::hear(const std::string& name, const std::string& user) {
  if (!is_leased_by_a_program(name)) return;
  const Result<ArrayInfo> array = replica_.state().directory().open(name, user);
  if (array.ok() && array->owner == user) heard_[name] = scheduler_.now();
}

void Unfinished::review() {
  std::map<std::string, Time> before = std::exchange(heard_, {});
  for (const NamedArray* entry : replica_.state().directory().starting_with(kLeasedPrefix)) {
    const std::string& name = entry->array.name;
    if (is_leased_by_a_program(name))
      heard_[name] = before.try_emplace(name, scheduler_.now()).first->second;
  }
}

void Unfinished::give_way(const std::string& user, Done<bool> done) {
  give_way_since(scheduler_.now(), user, std::move(done));
}

void Unfinished::give_way_since(Time asked, const std::string& user, Done<bool> done) {
  if (!replica_.leading()) return done(replica_.not_leader());
  review();
  entry::Abandon abandon;
  for (const auto& [name, heard] : heard_) {
    if (heard > asked || replica_.state().directory().open(name, {})->owner != user) continue;
    if (scheduler_.now() - heard < kSilenceOfTheGone)
      return scheduler_.after(kBetweenLooks, [=, this] { give_way_since(asked, user, done); });
    abandon.names.insert(name);
  }
  if (abandon.names.empty()) return done(false);
  replica_.propose(abandon, [this, done = std::move(done)](const Result<Outcome>& removed) {
    if (!removed.ok()) return done(removed.status());
    janitor_.take_up();
    done(true);
  });
}

}  // namespace tarn::catalog
