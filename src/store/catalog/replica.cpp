#include "store/catalog/replica.hpp"

#include <spdlog/spdlog.h>

#include "store/blocks/protocol.hpp"
#include "store/catalog/gather.hpp"
#include "store/replication/entries.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kFoundingPause = std::chrono::milliseconds(100);
constexpr Duration kGatheringPatience = std::chrono::seconds(3);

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
    replica_.options_.on_logged(bytes.size());
    const Outcome outcome = replica_.state_.apply(*entry);
    // One that is replaying its log has told of these before.
    for (const std::string& line : replica_.state_.take_discards())
      if (replica_.host_.caught_up(kCatalogGroup)) spdlog::info("{}", line);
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
    replica_.begun_ = false;
    ++replica_.tenure_;
    replica_.begin();
    replica_.update();
  }

 private:
  Replica& replica_;
};

Replica::Replica(replication::Host& host, net::Transport& transport, MapCache& cache,
                 const ServiceOptions& options, std::function<void()> on_leadership)
    : host_(host),
      transport_(transport),
      scheduler_(transport.scheduler()),
      cache_(cache),
      options_(options),
      on_leadership_(std::move(on_leadership)) {}

std::unique_ptr<replication::StateMachine> Replica::make_state_machine() {
  state_ = {};
  elected_ = false;
  update();
  return std::make_unique<Machine>(*this);
}

void Replica::begin() {
  const std::optional<replication::Tenure> tenure = host_.tenure(kCatalogGroup);
  if (!elected_ || !tenure) return;
  if (state_.map().version == 0)
    return propose_first(entry::Found{cache_.map(), {.has_ledgers = true}});
  entry::Begin first{scheduler_.random(), replication::epoch_of(tenure->term)};
  if (options_.adoption_ends_shares) first.adoption = {founding()};
  first.rules.are_ledgers_strict = true;
  first.key_mark = {options_.key_mark};
  if (first.epoch == state_.epoch()) return propose_first(first);
  gather_maps([this, first, tenure = tenure_]() mutable {
    first.newest = cache_.map();
    if (tenure == tenure_) propose_first(first);
  });
}

void Replica::gather_maps(Task then) {
  std::vector<net::Request> requests;
  std::set<NodeId> nodes(options_.listed.begin(), options_.listed.end());
  for (const Member& member : cache_.map().members) nodes.insert(member.id);
  requests.reserve(nodes.size());
  for (const NodeId node : nodes)
    requests.push_back(net::request({.node = node}, GetMap{cache_.map().version}));
  const auto one_done =
      gather(requests.size(), [then = std::move(then)](const Status&) { then(); });
  transport_.call_each(std::move(requests), {.timeout = kGatheringPatience},
                       [this, one_done](std::size_t, Result<Buffer> reply) {
                         const auto news = net::parse<GetMap::Reply>(std::move(reply));
                         if (news.ok() && news->map) cache_.learn(*news->map);
                         one_done({});
                       });
}

void Replica::propose_first(const Entry& entry) {
  const bool is_last = std::holds_alternative<entry::Begin>(entry);
  const auto go_on = [this, tenure = tenure_](bool begun) {
    if (tenure != tenure_) return;
    begun_ = begun;
    begun ? update() : begin();
  };
  host_.propose(kCatalogGroup, encode_entry(entry), [=, this](const Result<Buffer>& applied) {
    applied.ok() ? go_on(is_last) : scheduler_.after(kFoundingPause, [go_on] { go_on(false); });
  });
}

void Replica::update() {
  cache_.learn(state_.map());
  const bool leading = elected_ && begun_;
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

std::uint64_t Replica::era() const {
  const replication::Entries* entries = host_.entries(kCatalogGroup);
  return entries != nullptr ? entries->lineage().token_at(entries->last().index) : 0;
}

Status Replica::not_leader() const {
  return blocks::not_leader(kCatalogGroup, host_.leader_of(kCatalogGroup));
}

Status Replica::for_caller(const Status& failure) const {
  const bool deposed = failure.code == Code::kNotLeader || failure.code == Code::kUnreachable;
  return deposed ? not_leader() : failure;
}

}  // namespace tarn::catalog
