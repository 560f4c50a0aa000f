#include "faults/caller/actor.hpp"

#include <thread>

namespace tarn::faults {

using history::Outcome;

Actor::Actor(const Recorder& recorder, std::uint32_t caller, std::uint32_t id, std::uint64_t seed)
    : recorder_(recorder), caller_(caller), id_(id), random_(seed << 20 | id) {}

Attempt Actor::plan(std::string label, Accesses writes) {
  return {next_number(), {.label = std::move(label), .accesses = std::move(writes)}, caller_};
}

ReceiptSlot Actor::receipt_for(Attempt& attempt, const Tables& tables) const {
  attempt.has_receipt = true;
  return {tables.receipts, static_cast<Index>(id_), attempt.number};
}

void Actor::begin(Attempt& attempt) const {
  attempt.operation.began = now();
  recorder_.add(attempt);
}

bool Actor::finish(Attempt& attempt, const std::function<void()>& call, bool may_conflict) {
  Outcome& outcome = attempt.operation.outcome;
  try {
    outcome = Outcome::kDone;
    call();
  } catch (const OutcomeUnknown& unknown) {
    outcome = Outcome::kUnknown;
    attempt.call = unknown.id();
    attempt.error = unknown.what();
  } catch (const Conflict& conflict) {
    outcome = Outcome::kFailed;
    attempt.conflict = true;
    if (!may_conflict) attempt.error = std::string("Conflict: ") + conflict.what();
  } catch (const Error& error) {
    outcome = Outcome::kFailed;
    attempt.error = error.what();
  }
  attempt.operation.ended = now();
  recorder_.add(attempt);
  if (outcome == Outcome::kUnknown) settle(attempt.call);
  return outcome == Outcome::kDone;
}

bool Actor::perform(Attempt& attempt, const std::function<void()>& call, bool may_conflict) {
  begin(attempt);
  return finish(attempt, call, may_conflict);
}

void Actor::insist(const std::string& label, const std::function<void(Accesses&)>& call) {
  while (true) {
    Attempt attempt = plan(label);
    if (perform(attempt, [&] { call(attempt.operation.accesses); })) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

void Actor::settle(const std::string& call) {
  insist("settle", [&](Accesses&) {
    bool applied = false;
    try {
      applied = tarn::settle(call);
    } catch (const OutcomeUnknown& unknown) {
      throw Error(unknown.what());  // Asking again is how to settle that.
    } catch (const VariablesChanged&) {
      applied = false;  // Each serial loop sets its variables anew.
    }
    recorder_.add(Settled{call, {now(), applied}});
  });
}

}  // namespace tarn::faults
