#include "store/catalog/replica.hpp"

#include <spdlog/spdlog.h>

#include "store/blocks/protocol.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kFoundingPause = std::chrono::milliseconds(100);

}  // namespace

class Replica::Machine final : public replication::StateMachine {
 public:
  explicit Machine(Replica& replica) : replica_(replica) {}

  Buffer apply(LogIndex /*index*/, const Buffer& bytes) override {
    const Result<Entry> entry = decode_entry(bytes);
    // The log has checked these bytes, so another version wrote them. To skip the entry would
    // leave this replica with a state of its own.
    if (!entry.ok()) spdlog::critical("{}", entry.status().message);
    TARN_CHECK(entry.ok());
    const Outcome outcome = replica_.state_.apply(*entry);
    replica_.update();
    return wire::encode_flat(outcome);
  }

  Payload save() const override { return replica_.state_.save(); }

  Status restore(LogIndex /*index*/, Buffer snapshot) override {
    Result<State> state = State::load(std::move(snapshot));
    if (!state.ok()) return state.status();
    replica_.state_ = std::move(*state);
    replica_.update();
    return {};
  }

  void on_leadership(bool leading) override {
    replica_.elected_ = leading;
    replica_.found();
    replica_.update();
  }

 private:
  Replica& replica_;
};

Replica::Replica(replication::Host& host, Scheduler& scheduler, MapCache& cache,
                 std::function<void()> on_leadership)
    : host_(host), scheduler_(scheduler), cache_(cache), on_leadership_(std::move(on_leadership)) {}

std::unique_ptr<replication::StateMachine> Replica::make_state_machine() {
  state_ = {};
  elected_ = false;
  update();
  return std::make_unique<Machine>(*this);
}

void Replica::found() {
  if (!elected_ || state_.map().version > 0) return;
  host_.propose(kCatalogGroup, encode_entry(entry::Found{cache_.map()}),
                [this](const Result<Buffer>& applied) {
                  if (!applied.ok()) scheduler_.after(kFoundingPause, [this] { found(); });
                });
}

void Replica::update() {
  cache_.learn(state_.map());
  const bool leading = elected_ && state_.map().version > 0;
  if (std::exchange(leading_, leading) != leading) on_leadership_();
}

void Replica::propose(const Entry& entry, Done<Outcome> done) {
  if (!leading_) return scheduler_.post([this, done = std::move(done)] { done(not_leader()); });
  host_.propose(kCatalogGroup, encode_entry(entry),
                [this, done = std::move(done)](Result<Buffer> applied) {
                  if (!applied.ok()) return done(for_caller(applied.status()));
                  done(net::parse<Outcome>(std::move(applied)));
                });
}

void Replica::confirm(Done<> done) {
  host_.read_index(kCatalogGroup, [this, done = std::move(done)](const Result<LogIndex>& index) {
    if (!index.ok()) return done(for_caller(index.status()));
    if (!leading_) return done(not_leader());
    done(Nothing{});
  });
}

Status Replica::not_leader() const {
  return blocks::not_leader(kCatalogGroup, host_.leader_of(kCatalogGroup));
}

Status Replica::for_caller(const Status& failure) const {
  const bool deposed = failure.code == Code::kNotLeader || failure.code == Code::kUnreachable;
  return deposed ? not_leader() : failure;
}

}  // namespace tarn::catalog
