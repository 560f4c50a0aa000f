#include "simulator/loss_drill.hpp"

#include "cli/loss_plan.hpp"
#include "store/blocks/lost_blocks.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

namespace {

constexpr Duration kTimeToResume = 90s;
constexpr std::uint32_t kMostGroupsToSplit = 12;
constexpr const char* kColleague = "colleague";

blocks::ElementOp read_of(const Block& block) {
  return {.array = block.array, .shape = kShape, .block = block.number};
}

}  // namespace

LossDrill::LossDrill(Workload& workload, Cluster& cluster, Audit& audit)
    : workload_(workload),
      world_(workload.world),
      random_(world_.random()),
      ledger_(workload.ledger),
      cluster_(cluster),
      audit_(audit) {}

template <class T, class Operation, class... Arguments>
Result<T> LossDrill::ask(Operation operation, const Arguments&... arguments) {
  Result<T> result =
      world_.await<T>([&](auto done) { (operators_client_->*operation)(arguments..., done); });
  if (!result.ok()) ledger_.violate("around an accepted loss: {}", result.status().message);
  return result;
}

bool LossDrill::run_perhaps() {
  // It takes the survey of `tarn recover` to resume a group that has moved meanwhile.
  if (cluster_.lost(workload_.plan.fragile) ||
      workload_.plan.server.catalog.repair_after < kTimeToResume || !random_.chance(0.3))
    return true;
  ledger_.reach("drill: accepted loss");
  if (!audit_.cluster_recovers() || !make_counters() ||
      !audit_.callers_finish({&start_caller(&LossDrill::raise_all)}))
    return false;
  world_.run_for(2s);  // Every replica saves all that.
  if (!audit_.cluster_recovers()) return false;
  for (Counter& counter : counters_) counter.survives = counter.saved;
  working_ = true;
  const std::vector callers{&start_caller(&LossDrill::keep_writing),
                            &start_caller(&LossDrill::keep_reading)};
  lose_disks();
  const bool resumed = accept_loss();
  working_ = false;
  return resumed && audit_.callers_finish(callers) && give_up_lost_blocks() && take_stock() &&
         audit_.cluster_recovers() && check_doubts() && accept_arrays();
}

bool LossDrill::make_counters() {
  operators_process_ = &world_.start_client("");
  operators_client_ = &cluster_.make_client(*operators_process_);
  if (!ask(&store::Client::connect).ok()) return false;
  const auto groups = catalog::first_tier(cluster_.map()).count;
  for (std::uint32_t group = 0; group < groups; ++group) {
    catalog::ArrayInfo wanted{.name = fmt::format("counter {}", group), .type = kShape.type};
    wanted.layout.extents[3] = wanted.layout.block[3] = kBlockElements;
    wanted.layout.shares = groups;
    wanted.layout.first_share = group;
    const auto array = ask<catalog::ArrayInfo>(&store::Client::create, wanted);
    if (!array.ok()) return false;
    counters_.push_back({wanted.name, {array->id, 0, GroupId{group}}});
  }
  return ask(&store::Client::change_user, catalog::ChangeUser{.user = kColleague}).ok() &&
         ask(&store::Client::share, counters_[0].name, kColleague, Right::write).ok();
}

Caller& LossDrill::start_caller(Routine<> (LossDrill::*routine)(Caller&)) {
  Process& process = world_.start_client("");
  store::Client& client = cluster_.make_client(process, {working_ ? 1s : 30s});
  auto& caller = process.make<Caller>(workload_, process, client, false);
  caller.expect_any_fault();
  TARN_CHECK(world_.await([&](auto done) { client.connect(done); }).ok());
  caller.start((this->*routine)(caller));
  return caller;
}

Routine<> LossDrill::keep_writing(Caller& caller) {
  while (working_) {
    std::set<Counter*> some;
    for (auto left = random_.between(1, 3); left > 0; --left)
      some.insert(&counters_[random_.below(counters_.size())]);
    (void)co_await raise(caller, some);
    (void)co_await sleep(caller.process(), random_.between(0ms, 30ms));
  }
  co_return Status{};
}

// It claims the blocks, so that a commit whose outcome was unknown can't undo a later one.
Routine<> LossDrill::raise(Caller& caller, std::set<Counter*> counters) {
  store::Client& client = caller.client();
  store::Scope scope;
  for (const Counter* counter : counters)
    scope[counter->block.array].push_back(counter->block.group_in(cluster_.map()));
  const auto snapshot = co_await until<store::Snapshot>(
      [&](auto done) { client.snapshot(scope, {}, std::nullopt, done); });
  if (!snapshot.ok()) co_return snapshot.status();

  store::Commit commit;
  commit.transaction = client.begin(random_.pick(counters_).block.group_in(cluster_.map()));
  commit.reads.since = snapshot->index;
  BlockValues values;
  values.fill(++last_value_);
  for (const Counter* counter : counters) {
    const Block& block = counter->block;
    const BlobId blob{commit.transaction.id, number(block.group_in(cluster_.map()))};
    const auto uploaded = co_await until([&](auto done) {
      client.upload(block.group_in(cluster_.map()), blob, storage::Blob::of(encode(values)),
                    storage::Sequel::kNone, done);
    });
    if (!uploaded.ok()) co_return uploaded.status();
    commit.reads.blocks[block.array].add(block.number);
    commit.staged[block.group_in(cluster_.map())].writes.push_back(
        {block.array, kShape, {{block.number, blob}}});
  }
  const auto committed = co_await until([&](auto done) { client.commit(std::move(commit), done); });
  if (!committed.ok()) co_return committed.status();
  for (Counter* counter : counters) counter->saved = values[0];
  co_return Status{};
}

Routine<> LossDrill::raise_all(Caller& caller) {
  std::set<Counter*> all;
  for (Counter& counter : counters_) all.insert(&counter);
  const Status status = co_await raise(caller, all);
  if (!status.ok()) ledger_.violate("accepted arrays can't be overwritten: {}", status.message);
  co_return status;
}

// The history judges what the workload's arrays give.
Routine<> LossDrill::keep_reading(Caller& caller) {
  while (working_) {
    (void)co_await caller.element(blocks::ElementOp::Kind::kRead, random_.pick(workload_.blocks));
    const Counter& counter = counters_[random_.below(counters_.size())];
    const history::Value saved = counter.saved;
    const auto read = co_await until<blocks::Bits>([&](auto done) {
      caller.client().element(counter.block.group_in(cluster_.map()), read_of(counter.block), done);
    });
    check_read(counter, saved, read);
    (void)co_await sleep(caller.process(), 10ms);
  }
  co_return Status{};
}

void LossDrill::check_read(const Counter& counter, history::Value saved,
                           const Result<blocks::Bits>& read) {
  if (read.ok() && *read < saved)
    ledger_.violate("{} gave {}, though {} had been saved", counter.name, *read, saved);
}

// Stops within a few messages of its beginning.
bool LossDrill::begin_split() {
  catalog::ClusterMap grown = cluster_.map();
  if (!workload_.plan.grows() || grown.last_tier().count > kMostGroupsToSplit) return false;
  std::vector<catalog::Member> added;
  while (catalog::children_wanted(grown) == 1) {
    grown.members.push_back(added.emplace_back(cluster_.add_machine()));
    cluster_.start(added.back().id);
  }
  if (!ask(&store::Client::add_members, added, std::nullopt).ok()) return false;
  world_.run_until([&] { return cluster_.map().groups.size() > grown.groups.size(); }, 20s);
  world_.run_for(random_.between(0s, 8 * (workload_.plan.latency + workload_.plan.disk_delay)));
  ledger_.reach("drill: loss in mid-split");
  return true;
}

// Stops just as the node learns that one of its groups has retired.
void LossDrill::return_after_split(NodeId node) {
  ledger_.reach("drill: loss as a voter returns after a split");
  world_.run_for(random_.between(0s, 8s));
  cluster_.start(node);
  if (!world_.run_until([&] { return cluster_.server(node) != nullptr; }, 5s)) return;
  const auto retired = [&] {
    return std::ranges::count_if(cluster_.server(node)->estates(),
                                 [](const auto& held) { return !held.second.is_undivided; });
  };
  world_.run_until([&, before = retired()] { return retired() > before; }, 2s);
}

void LossDrill::undelete_some() {
  for (auto left = random_.below(4); left > 0; --left) {
    ledger_.reach("drill: undelete before a loss");
    // The first has a share, which a removal would end.
    Counter& counter = counters_[random_.between(1, counters_.size() - 1)];
    if (!ask<bool>(&store::Client::remove, counter.name).ok() ||
        !ask(&store::Client::undelete, catalog::Undelete{counter.name, "undeleted"}).ok() ||
        !ask(&store::Client::rename, "undeleted", counter.name).ok())
      return;
    if (const auto array = ask<catalog::ArrayInfo>(&store::Client::open, counter.name); array.ok())
      counter.block.array = array->id;
  }
}

void LossDrill::lose_disks() {
  const catalog::ClusterMap map = cluster_.map();
  std::vector<NodeId> lost = random_.pick(map.groups);
  const NodeId lagging = random_.pick(lost);
  const auto is_lost = [&](NodeId node) { return std::ranges::count(lost, node) > 0; };
  if (std::ranges::all_of(map.catalog, is_lost) || random_.chance(0.7)) std::erase(lost, lagging);

  world_.run_for(random_.between(0ms, 500ms));
  const bool splits = begin_split();
  if (splits || random_.chance(0.7)) cluster_.crash(lagging, true);
  if (2 * std::ranges::count_if(map.catalog, is_lost) < std::ssize(map.catalog)) undelete_some();
  world_.run_for(random_.between(0ms, 2s));
  // It may get the log in time, and not the blobs.
  if (splits && random_.chance(0.4)) {
    return_after_split(lagging);
  } else {
    if (random_.chance(0.3)) cluster_.start(lagging);
    world_.run_for(random_.between(0ms, 300ms));
  }
  for (const NodeId node : lost) {
    cluster_.crash(node, true);
    cluster_.disk(node).wipe();
  }
  for (const NodeId node : cluster_.nodes()) cluster_.start(node);

  // Groups may have split and moved meanwhile.
  const catalog::ClusterMap& latest = cluster_.map();
  for (Counter& counter : counters_) {
    if (std::ranges::all_of(catalog::replicas_of(latest, counter.block.group_in(latest)), is_lost))
      counter.survives = 0;
  }
}

server::ForceRecovery LossDrill::plan_loss() {
  cli::Survey survey{.map = cluster_.map(), .known_map = cluster_.map()};
  for (const catalog::Member& member : survey.map.members)
    survey.nodes.emplace(member.id,
                         node::NodeStatus{.store = cluster_.server(member.id)->status()});
  survey.groups.push_back(cli::survey_group(survey, kCatalogGroup));
  for (std::uint32_t group = 0; group < survey.map.groups.size(); ++group)
    survey.groups.push_back(cli::survey_group(survey, GroupId{group}));
  const auto request = cli::plan_loss(survey);
  TARN_CHECK(request.ok());
  ledger_.reach("group begun again", request->lost_groups.size());
  ledger_.reach("group begun from its parent", request->orphans.size());
  return *request;
}

bool LossDrill::accept_loss() {
  const auto serves = [this](GroupId group) { return leaders_tenure(group).has_value(); };
  world_.run_for(2s);  // A leader that is left steps down.
  const server::ForceRecovery request = plan_loss();
  auto crashes_left = random_.below(3);
  for (const Duration limit = world_.now() + kTimeToResume; world_.now() < limit;) {
    for (const catalog::Member& member : cluster_.map().members)
      net::call(*operators_process_, {member.id}, request, {}, [](const auto& /*groups*/) {});
    world_.run_for(random_.between(1ms, 600ms));
    if (crashes_left > 0) {
      --crashes_left;
      const NodeId node = random_.pick(cluster_.map().members).id;
      cluster_.crash(node, true);
      cluster_.start(node);
      world_.run_for(2s);
    } else if (std::ranges::all_of(catalog::all_groups(cluster_.map()), serves)) {
      world_.run_for(1s);
      return !ledger_.violation();
    }
  }
  ledger_.violate("no progress: some group did not resume after an accepted loss");
  cluster_.log_status();
  return false;
}

blocks::Router LossDrill::operators_router() const {
  return {*operators_process_,
          [this](GroupId group) { return catalog::holders_of(cluster_.map(), group); },
          kTimeToResume};
}

bool LossDrill::give_up_lost_blocks() {
  blocks::Router router = operators_router();
  const Duration limit = world_.now() + kTimeToResume;
  for (std::uint32_t group = 0; group < cluster_.map().groups.size() && !ledger_.violation();) {
    const auto reply = world_.await<blocks::GiveUpLost::Reply>(
        [&](auto done) { router.call(blocks::GiveUpLost{GroupId{group}}, done); });
    const Status status = reply.ok() ? reply->hindrance : reply.status();
    if (status.ok()) {
      ledger_.reach("array with blocks given up", reply->blocks.size());
      ++group;
      continue;
    }
    if (world_.now() > limit) ledger_.violate("lost blocks are not given up: {}", status.message);
    world_.run_for(100ms);
  }
  return !ledger_.violation();
}

// As `tarn recover --accept-loss` does, since a group may have gone back to before a removal. A
// catalog that has gone back must do it unasked.
bool LossDrill::take_stock() {
  if (has_gone_back(kCatalogGroup)) return true;
  blocks::Router router = operators_router();
  const Duration limit = world_.now() + kTimeToResume;
  while (!ledger_.violation()) {
    const auto taken = world_.await([&](auto done) { router.call(catalog::TakeStock{}, done); });
    if (taken.ok()) return true;
    if (taken.code() != Code::kBusy || world_.now() > limit)
      ledger_.violate("the catalog doesn't take stock: {}", taken.status().message);
    world_.run_for(100ms);
  }
  return false;
}

bool LossDrill::check_doubts() {
  if (!ask(&store::Client::spread_doubts).ok()) return false;
  const bool catalog_went_back = has_gone_back(kCatalogGroup);
  if (catalog_went_back) ledger_.reach("drill: accepted loss of the catalog");
  if (cluster_.map().users.at(kColleague).revoked != catalog_went_back)
    ledger_.violate("keys must end if, and only if, the catalog goes back");
  for (const Counter& counter : counters_) {
    const auto array = ask<catalog::ArrayInfo>(&store::Client::open, counter.name);
    if (!array.ok()) return false;
    const bool is_in_doubt = array->doubt.exists();
    const bool went_back =
        catalog_went_back || has_gone_back(counter.block.group_in(cluster_.map()));
    ledger_.reach(went_back     ? "array in doubt"
                  : is_in_doubt ? "array in doubt for a lost decision"
                                : "array beside a loss");
    if (went_back && !is_in_doubt) ledger_.violate("{} is not in doubt", counter.name);
    if (catalog_went_back && !array->shares.empty())
      ledger_.violate("a share has outlived the catalog's loss");
    const auto read = world_.await<blocks::Bits>([&](auto done) {
      operators_client_->element(counter.block.group_in(cluster_.map()), read_of(counter.block),
                                 done);
    });
    check_read(counter, counter.saved, read);
    if (read.code() != (is_in_doubt ? Code::kDenied : Code::kOk))
      ledger_.violate("{} is {}in doubt, and a read gave fault {}: {}", counter.name,
                      is_in_doubt ? "" : "not ", number(read.code()), read.status().message);
  }
  return !ledger_.violation();
}

bool LossDrill::accept_arrays() {
  for (const Counter& counter : counters_) {
    const auto array = ask<catalog::ArrayInfo>(&store::Client::open, counter.name);
    if (!array.ok() || !ask<bool>(&store::Client::accept, *array).ok()) return false;
  }
  if (!ask(&store::Client::spread_doubts).ok()) return false;
  for (const Counter& counter : counters_) {
    const auto read = world_.await<blocks::Bits>([&](auto done) {
      operators_client_->element(counter.block.group_in(cluster_.map()), read_of(counter.block),
                                 done);
    });
    check_read(counter, counter.survives, read);
  }
  if (!audit_.callers_finish({&start_caller(&LossDrill::raise_all)})) return false;
  for (const Counter& counter : counters_) {
    const Block& block = counter.block;
    check_read(
        counter, counter.saved,
        ask<blocks::Bits>(&store::Client::element, block.group_in(cluster_.map()), read_of(block)));
    if (!ask<bool>(&store::Client::remove, counter.name).ok()) return false;
  }
  return !ledger_.violation();
}

std::optional<replication::Tenure> LossDrill::leaders_tenure(GroupId group) const {
  for (const NodeId node : catalog::holders_of(cluster_.map(), group)) {
    const server::Server* server = cluster_.server(node);
    const auto tenure = server != nullptr ? server->host().tenure(group) : std::nullopt;
    if (tenure && tenure->leads) return tenure;
  }
  return std::nullopt;
}

bool LossDrill::has_gone_back(GroupId group) const {
  return std::ranges::any_of(catalog::holders_of(cluster_.map(), group), [&](NodeId node) {
    const auto tenure = cluster_.server(node)->host().tenure(group);
    return tenure && replication::epoch_of(tenure->term) > 0;
  });
}

}  // namespace tarn::sim
