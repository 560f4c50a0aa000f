#include "store/catalog/arbiter.hpp"

#include "store/blocks/protocol.hpp"
#include "store/catalog/gather.hpp"

namespace tarn::catalog {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestPause = 5ms;
constexpr Duration kLongestPause = 200ms;
// How long a commit may take while an edit waits for it, and while none does.
constexpr Duration kPatience = 3s;
constexpr Duration kIdlePatience = 30s;

Status undecided(const Status& cause) {
  return fault(Code::kBusy, "cannot tell whether an array has just been extended: {}",
               cause.message);
}

}  // namespace

void Arbiter::ask(const Claim& claim, Done<bool> committed) {
  const Decider& decider = *claim.amend.decider;
  router_.call(blocks::WasApplied{decider.transaction.group, decider.step, claim.user},
               [committed = std::move(committed)](const Result<blocks::NameRecord>& record) {
                 if (!record.ok()) return committed(undecided(record.status()));
                 committed(record->use != blocks::NameUse::kFree);
               });
}

void Arbiter::bring_up_to_date(ArrayInfo array, Done<ArrayInfo> done) {
  const Claim* claim = replica_.state().directory().claim_on(array.id);
  if (claim == nullptr) return done(std::move(array));
  ask(*claim, [array = std::move(array), amend = claim->amend,
               done = std::move(done)](const Result<bool>& committed) {
    if (!committed.ok()) return done(committed.status());
    done(*committed ? amended(array, amend) : array);
  });
}

void Arbiter::bring_all_up_to_date(std::vector<ArrayInfo> arrays,
                                   Done<std::vector<ArrayInfo>> done) {
  const auto all = std::make_shared<std::vector<ArrayInfo>>(std::move(arrays));
  const auto one_done = gather(
      all->size() + 1, [all, done = std::move(done)](const Status&) { done(std::move(*all)); });
  for (ArrayInfo& array : *all) {
    bring_up_to_date(array, [&array, one_done](Result<ArrayInfo> now) {
      if (now.ok()) {
        array = std::move(*now);
      } else {
        array.reservation = {Reservation::kUndecided};
      }
      one_done({});
    });
  }
  one_done({});
}

void Arbiter::await(ArrayId array, Done<> done) {
  watch_all();
  const auto watch = watches_.find(array);
  if (watch == watches_.end()) return done(Nothing{});
  watch->second.waiting.push_back(std::move(done));
}

void Arbiter::withdraw(ArrayId array, const CallId& transaction, const std::string& user) {
  const Claim* claim = replica_.state().directory().claim_on(array);
  if (claim == nullptr || claim->user != user) return;
  watch_all();
  Watch& watch = watches_.at(array);
  watch.is_withdrawn |= watch.transaction == transaction;
}

void Arbiter::watch_all() {
  for (const auto& [array, claim] : replica_.state().directory().claims()) {
    if (watches_.try_emplace(array, Watch{claim.amend.decider->transaction, scheduler_.now()})
            .second)
      scheduler_.after(kShortestPause, [this, id = array] { poll(id); });
  }
}

void Arbiter::poll(ArrayId array) {
  const Watch& watch = watches_.at(array);
  const Claim* claim = replica_.state().directory().claim_on(array);
  if (!replica_.leading() || claim == nullptr ||
      claim->amend.decider->transaction != watch.transaction)
    return end(array, {});
  if (!watch.is_withdrawn &&
      scheduler_.now() - watch.began < (watch.waiting.empty() ? kIdlePatience : kPatience))
    return hear(array, *claim, false);
  // The transaction's own record may be gone, but then it can't commit either. Its name's lasts.
  router_.call(blocks::Settle{watch.transaction.group, watch.transaction},
               [this, array, claim = *claim](const Result<bool>& settled) {
                 if (settled.ok() || settled.code() == Code::kExpired)
                   return hear(array, claim, true);
                 end(array, undecided(settled.status()));
               });
}

void Arbiter::hear(ArrayId array, const Claim& claim, bool is_final) {
  ask(claim, [this, array, is_final](const Result<bool>& committed) {
    if (!committed.ok()) return end(array, committed.status());
    const Watch& watch = watches_.at(array);
    if (*committed || is_final) {
      return replica_.propose(
          entry::Conclude{array, watch.transaction, *committed},
          [this, array](const Result<Outcome>& outcome) { end(array, outcome.status()); });
    }
    const Duration age = scheduler_.now() - watch.began;
    scheduler_.after(std::clamp(age / 4, kShortestPause, kLongestPause),
                     [this, array] { poll(array); });
  });
}

void Arbiter::end(ArrayId array, const Status& status) {
  const auto watch = watches_.extract(array);
  for (const Done<>& done : watch.mapped().waiting) done(result_of(status));
  if (status.ok() && replica_.leading()) on_end_();
}

}  // namespace tarn::catalog
