#include "store/catalog/janitor.hpp"

#include "store/blocks/lost_blocks.hpp"
#include "store/blocks/protocol.hpp"
#include "store/catalog/broadcast.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/old_steps.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kDropDeadline = std::chrono::seconds(3);
constexpr std::size_t kUnaskedDropsAtOnce = 16;

}  // namespace

Janitor::Janitor(net::Transport& transport, Replica& replica, const MapCache& cache,
                 Arbiter& arbiter)
    : scheduler_(transport.scheduler()),
      replica_(replica),
      arbiter_(arbiter),
      router_(transport, cache.holders(), kDropDeadline) {}

void Janitor::answer(const blocks::AskDoubts& question, Done<blocks::Doubts> done) {
  replica_.confirm([this, question, done = std::move(done)](const Result<Nothing>& confirmed) {
    if (!confirmed.ok()) return done(confirmed.status());
    const Directory& directory = replica_.state().directory();
    const ClusterMap& map = replica_.state().map();
    blocks::Doubts doubts = directory.doubts();
    doubts.retirement = {is_retired(map, question.asker) && !is_splitting(map, question.asker)};
    entry::Suspect suspect{
        question.known, directory.left_undecided(question), {.changes_map = true}};
    suspect.losses.insert(question.latest);
    std::erase_if(suspect.losses, [&](const blocks::Loss& loss) { return !doubts.lacks(loss); });
    if (suspect.losses.empty() && suspect.undecided.empty()) return done(doubts);
    replica_.propose(suspect, [this, question, done](const Result<Outcome>& logged) {
      if (!logged.ok()) return done(logged.status());
      answer(question, done);
      take_up();
    });
  });
}

// What one group tells the catalog may put more arrays in doubt, and so call for another round.
void Janitor::spread_doubts(Done<> done) {
  if (!replica_.leading()) return done(replica_.not_leader());
  ++spread_->under_way;
  const std::uint64_t changes = replica_.state().directory().changes_of_doubt();
  tell_groups(replica_, router_, blocks::ReviewDoubts{},
              [this, changes, spread = spread_, done = std::move(done)](const Status& told) {
                --spread->under_way;
                if (changes != replica_.state().directory().changes_of_doubt())
                  return spread_doubts(done);
                if (told.ok()) spread->changes = changes;
                told.ok() ? replica_.confirm(done) : done(told);
              });
}

void Janitor::finish_removal(std::vector<ArrayId> arrays, Done<> done) {
  // An unconfirmed leader might not have heard of the removal, and take it for finished.
  replica_.confirm([this, arrays = std::move(arrays),
                    done = std::move(done)](const Result<Nothing>& confirmed) mutable {
    if (!confirmed.ok()) return done(confirmed);
    const auto& dropping = replica_.state().directory().dropping();
    std::erase_if(arrays, [&](ArrayId array) { return !dropping.contains(array); });
    await_removals(arrays, [done](const Status& dropped) { done(result_of(dropped)); });
  });
}

void Janitor::await_removals(const std::vector<ArrayId>& arrays,
                             const std::function<void(const Status&)>& then) {
  const auto one_done = gather(arrays.size() + 1, then);
  for (const ArrayId array : arrays) {
    drop_everywhere(array);
    waiting_[array].emplace_back(
        [one_done](const Result<Nothing>& dropped) { one_done(dropped.status()); });
  }
  one_done({});
}

void Janitor::take_stock(Done<> done) {
  if (!replica_.leading()) return replica_.confirm(std::move(done));
  std::vector<std::pair<GroupId, net::Request>> requests;
  for (const GroupId group : all_groups(replica_.state().map())) {
    if (group != kCatalogGroup)
      requests.emplace_back(group, net::request({}, blocks::ListHoldings{group}));
  }
  const auto stock = std::make_shared<entry::Stock>(entry::Stock{replica_.state().epoch()});
  stock->kept.deleted_s = std::max(scheduler_.unix_seconds(), 1U);
  const auto heirs = std::make_shared<std::set<std::pair<ArrayId, ArrayId>>>();
  const auto one_done = gather(
      requests.size(), [this, stock, done, heirs, asked = requests.size()](const Status& heard) {
        if (!heard.ok()) return done(Status{Code::kBusy, heard.message});
        if (asked != replica_.state().map().groups.size()) return take_stock(done);
        for (const auto& [array, heir] : *heirs)
          if (!stock->dropped.contains(number(heir))) stock->kept.heirs[array] = heir;
        replica_.propose(*stock, [this, done](const Result<Outcome>& logged) {
          if (logged.ok()) take_up();
          done(result_of(logged.status()));
        });
      });
  router_.call_each(std::move(requests),
                    [stock, heirs, one_done](std::size_t, Result<Buffer> reply) {
                      const auto held = net::parse<blocks::Holdings>(std::move(reply));
                      if (!held.ok()) return one_done(held.status());
                      for (const auto& [array, end] : held->ends)
                        stock->holdings[array] = std::max(stock->holdings[array], end);
                      stock->dropped.add(held->dropped);
                      heirs->insert(held->heirs.latest().begin(), held->heirs.latest().end());
                      one_done({});
                    });
}

// An accepted loss can take the catalog back to what its slowest replica has saved. So of each
// array, the coordinates that this replica still names stay on the disks: never more than one set.
std::set<ArrayId> Janitor::coordinates_to_spare() {
  const std::map<ArrayId, LogIndex> before = std::exchange(replaced_by_, {});
  const LogIndex saved = replica_.saved_by_all();
  std::set<ArrayId> arrays;
  std::set<ArrayId> spared;
  for (const auto& [array, coordinates] : replica_.state().directory().replaced()) {
    const auto seen = before.find(coordinates);
    const LogIndex index = seen != before.end() ? seen->second : replica_.applied_index();
    replaced_by_[coordinates] = index;
    if (index > saved && arrays.insert(array).second) spared.insert(coordinates);
  }
  return spared;
}

void Janitor::take_up() {
  const std::set<ArrayId> spared = coordinates_to_spare();
  for (const ArrayId array : replica_.state().directory().dropping()) {
    if (waiting_.size() >= kUnaskedDropsAtOnce) break;
    if (!spared.contains(array)) drop_everywhere(array);
  }
  arbiter_.watch_all();
  if (spread_->under_way == 0 &&
      spread_->changes != replica_.state().directory().changes_of_doubt())
    spread_doubts([](const Result<Nothing>&) {});
}

bool Janitor::Stopwatch::has_run(std::uint64_t count, Time now, Duration span) {
  if (std::exchange(seen, count) != count) since = now;
  return now - since >= span;
}

Status Janitor::check_ledgers() {
  if (!replica_.leading() || replica_.state().directory().ledgers().is_ready()) return {};
  if (!std::exchange(taking_old_steps_, true))
    take_in_old_steps(replica_, router_, [this] { taking_old_steps_ = false; });
  return fault(Code::kBusy, "after an upgrade, jobs wait until every group has served");
}

void Janitor::tidy() {
  std::ignore = check_ledgers();
  take_up();
  if (replica_.state().must_take_stock() && !std::exchange(taking_stock_, true))
    take_stock([this](const Result<Nothing>&) { taking_stock_ = false; });
  tick();
  const Outcomes& outcomes = replica_.state().outcomes();
  if (hour_.has_run(outcomes.hour(), scheduler_.now(), std::chrono::hours(1)) &&
      !outcomes.empty()) {
    // A group that is away may have prepared a step, and must still find its outcome.
    const entry::EndHour end{outcomes.hour(),
                             Outcomes::latest_birth_to_expire(scheduler_.unix_seconds())};
    tell_groups(replica_, router_, HasSplit{}, [this, end](const Status& serve) {
      if (serve.ok()) replica_.propose(end, [](const Result<Outcome>&) {});
    });
  }
}

// Each tick times the next, or the clock would lose a day in a week to the pauses between rounds.
void Janitor::tick() {
  static constexpr std::chrono::seconds kSpan(Directory::kTickSeconds);
  const Directory& directory = replica_.state().directory();
  if (!tick_.has_run(directory.now_s(), scheduler_.now(), kSpan) ||
      (!directory.has_deleted() && directory.ageing().empty()))
    return;
  replica_.propose(entry::Tick{directory.now_s()}, [this](const Result<Outcome>& logged) {
    if (!logged.ok()) return;
    tick();
    scheduler_.after(kSpan, [this, timer = ++timers_] {
      if (timer == timers_) tick();
    });
  });
}

// A program may be connecting at this very moment, so what is new is left alone.
void Janitor::note_idleness() {
  if (!replica_.leading()) return;
  entry::Abandon abandon;
  const std::set<std::string> before = std::exchange(ageing_when_idle_, {});
  for (const std::string& name : replica_.state().directory().ageing())
    (before.contains(name) ? abandon.names : ageing_when_idle_).insert(name);
  if (abandon.names.empty()) return;
  replica_.propose(abandon, [this](const Result<Outcome>& removed) {
    if (removed.ok()) take_up();
  });
}

void Janitor::drop_everywhere(ArrayId array) {
  if (!waiting_.try_emplace(array).second) return;
  const std::optional<ArrayId> heir = replica_.state().directory().heir_of(array);
  tell_groups(replica_, router_, blocks::DropArray{.array = array, .heir = {heir}},
              std::bind_front(&Janitor::report, this, array));
}

void Janitor::report(ArrayId array, const Status& status) {
  // If this entry is lost the array is dropped again, which does no harm.
  if (status.ok()) {
    ++recording_;
    replica_.propose(entry::Dropped{array}, [this](const Result<Outcome>& logged) {
      if (--recording_ == 0 && logged.ok() && waiting_.empty()) take_up();
    });
  }
  const auto waiters = waiting_.extract(array);
  for (const Done<>& done : waiters.mapped()) done(result_of(status));
}

}  // namespace tarn::catalog
