// The rounds, and the faults of nodes.
#include "faults/nemesis.hpp"

#include "faults/rollback.hpp"

#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "store/blocks/protocol.hpp"

namespace tarn::faults {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Beyond it, the workers of two sets of callers would come near to Linux's usual 32,768 threads.
constexpr int kMostNodesForTwoSets = 400;
constexpr auto kBeyondDeadline = 36s;

// Overwrites a few short runs of bytes, anywhere in the file.
void scribble_on(const fs::path& file, std::mt19937_64& random) {
  const std::uintmax_t size = fs::file_size(file);
  std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
  for (std::uint64_t runs = size == 0 ? 0 : 1 + random() % 40; runs > 0; --runs) {
    const std::uint64_t place = random() % size;
    stream.seekp(static_cast<std::streamoff>(place));
    for (auto left = std::min(1 + random() % 512, size - place); left > 0; --left) {
      stream.put(static_cast<char>(random()));
    }
  }
}

}  // namespace

// Damage lies hidden until a read or the scrub finds it, so it is done to one node only.
Nemesis::Nemesis(Rig& rig, std::function<void(const std::string&)> log,
                 std::initializer_list<const char*> roles)
    : rig_(rig), log_(std::move(log)), random_(rig.seed()), corruptible_(below(rig.size())) {
  rig_.start_caller("watch");
  for (int set = rig.size() > kMostNodesForTwoSets ? 1 : 2; set > 0; --set) {
    for (const char* role : roles) start_caller(role);
  }
  start_caller("inspect");
  status_ = rig_.await_health();
}

void Nemesis::run_round() {
  run_and_recover(draw(
      node_deck_,
      {&Nemesis::kill_node, &Nemesis::kill_node_in_commit, &Nemesis::pause_node, &Nemesis::cut_node,
       &Nemesis::cut_node, &Nemesis::cut_node_in_commit, &Nemesis::empty_disk,
       &Nemesis::roll_back_disk, &Nemesis::corrupt_disk, &Nemesis::fill_disk,
       &Nemesis::fill_all_disks, &Nemesis::kill_all_nodes, &Nemesis::lose_majority}));
}

void Nemesis::run_bad_link() {
  if (link_deck_.empty()) {
    link_deck_.assign(bad_links().begin(), bad_links().end());
    std::ranges::shuffle(link_deck_, random_);
  }
  const BadLink fault = link_deck_.back();
  link_deck_.pop_back();
  const int node = draw_carried_node();
  count(fmt::format("spoil a link: {}", fault.name), std::to_string(node));
  fault.inflict(rig_.proxy(), Party::node(node), Party::node(next_after(node)));
  node_cut_ = rig_.proxy().cut();
  run_lesser_faults(1500ms, 4s);
  node_cut_ = nullptr;
  mend_links(rig_.proxy());
  status_ = rig_.await_health();
}

bool Nemesis::run_slow_spell() {
  constexpr std::array kBytesPerSecond{250e3, 1e6, 4e6};
  constexpr auto kLongestSpell = 10s;
  const int node = draw_carried_node();
  count("slow a link for a spell", std::to_string(node));
  rig_.proxy().set_rate(Party::node(node), kBytesPerSecond.at(below(kBytesPerSecond.size())));
  const auto until = std::chrono::steady_clock::now() + kLongestSpell;
  bool is_aside = false;
  while (!is_aside && std::chrono::steady_clock::now() < until) {
    std::this_thread::sleep_for(200ms);
    is_aside = rig_.status().at("nodes").at(node).value("/slow/set_aside"_json_pointer, false);
  }
  run_lesser_faults(500ms, 2s);
  rig_.proxy().set_rate({}, 0);
  // A host may also stop a whole machine for a moment.
  const int paused = draw_node();
  count("pause a node for a moment", std::to_string(paused));
  rig_.signal_node(paused, SIGSTOP);
  std::this_thread::sleep_for(1ms * below(600));
  rig_.signal_node(paused, SIGCONT);
  return is_aside;
}

void Nemesis::run_and_recover(Fault fault) {
  (this->*fault)();
  status_ = rig_.await_health();
  run_lesser_faults(0ms, 600ms);
  status_ = rig_.await_health();
}

Nemesis::Fault Nemesis::draw(std::vector<Fault>& deck, std::initializer_list<Fault> all) {
  if (deck.empty()) {
    deck = all;
    std::ranges::shuffle(deck, random_);
  }
  const Fault fault = deck.back();
  deck.pop_back();
  return fault;
}

void Nemesis::count(const std::string& kind, const std::string& details) {
  ++counts_[kind];
  log_(fmt::format("{} {}: {}", now(), kind, details));
}

int Nemesis::total() const {
  int sum = 0;
  for (const auto& [kind, count] : counts_) sum += count;
  return sum;
}

// Every node leads some groups and follows in others. The catalog's leader gets extra attention.
int Nemesis::draw_node() {
  const int any = draw_among(rig_.members());
  if (below(4) != 0) return any;
  for (const nlohmann::json& group : status_.at("groups")) {
    if (group.at("id") == "catalog") return group.at("leader");
  }
  return any;
}

int Nemesis::draw_carried_node() {
  if (const int node = draw_node(); rig_.proxy().carries(node)) return node;
  std::vector<int> carried = rig_.members();
  std::erase_if(carried, [&](int node) { return !rig_.proxy().carries(node); });
  return draw_among(carried);
}

void Nemesis::kill_node() {
  const int node = draw_node();
  count("kill a node", std::to_string(node));
  rig_.kill_node(node);
  run_lesser_faults(0ms, 2500ms);
  rig_.start_node(node);
}

void Nemesis::kill_node_in_commit() {
  int victim = 0;
  const bool killed = in_commit([&](int, int node, const std::string& when) {
    count("kill a leader in mid-commit", fmt::format("{}, {}", node, when));
    rig_.kill_node(victim = node);
  });
  if (!killed) return;
  run_lesser_faults(0ms, 2500ms);
  rig_.start_node(victim);
}

void Nemesis::pause_node() {
  const int node = draw_node();
  count("pause a node", std::to_string(node));
  rig_.signal_node(node, SIGSTOP);
  run_lesser_faults(300ms, 4s);
  rig_.signal_node(node, SIGCONT);
}

int Nemesis::next_after(int node) const {
  const std::vector<int> members = rig_.members();
  const auto next = std::ranges::upper_bound(members, node);
  return next == members.end() ? members.front() : *next;
}

void Nemesis::cut(int node) {
  const Party victim = Party::node(node);
  const Party peer = Party::node(next_after(node));
  const std::vector<std::pair<const char*, Proxy::Cut>> cuts{
      {"from everybody", [=](Party from, Party to) { return from == victim || to == victim; }},
      {"from its peers, but not from callers",
       [=](Party from, Party to) {
         return from.is_node() && to.is_node() && (from == victim || to == victim);
       }},
      {"so that it can only send", [=](Party, Party to) { return to == victim; }},
      {"so that it can only receive", [=](Party from, Party) { return from == victim; }},
      {"from one peer", [=](Party from, Party to) {
         return (from == victim && to == peer) || (from == peer && to == victim);
       }}};
  const auto& [how, chosen] = cuts[below(cuts.size())];
  count(fmt::format("cut a node off {}", how), std::to_string(node));
  rig_.proxy().set_cut(node_cut_ = chosen, below(2) == 0);
}

void Nemesis::cut_node() {
  cut(draw_carried_node());
  run_lesser_faults(300ms, 4s);
  rig_.proxy().set_cut(node_cut_ = nullptr);
}

void Nemesis::cut_node_in_commit() {
  in_commit([&](int, int node, const std::string& when) {
    log_("  in mid-commit, " + when);
    cut(node);
  });
  run_lesser_faults(1s, 4s);
  rig_.proxy().set_cut(node_cut_ = nullptr);
}

void Nemesis::empty_disk() {
  const int node = draw_node();
  count("empty a disk", std::to_string(node));
  rig_.kill_node(node);
  fs::remove_all(rig_.node_folder(node));
  run_lesser_faults(0ms, 1s);
  rig_.start_node(node);
}

// The node comes straight back, while its peers may still count on what it had told them.
void Nemesis::roll_back_disk() {
  const int node = draw_node();
  count("roll a disk back", std::to_string(node));
  rig_.kill_node(node);
  back_up_store(rig_.node_folder(node));
  rig_.start_node(node);
  for (const auto roll_back : {roll_back_in_place, roll_back_by_copying}) {
    rig_.await_health();
    run_lesser_faults(1s, 2s);
    log_(roll_back == roll_back_in_place ? "  in place" : "  by copying");
    rig_.kill_node(node);
    roll_back(rig_.node_folder(node));
    rig_.start_node(node);
  }
}

void Nemesis::corrupt_disk() {
  if (std::ranges::count(rig_.members(), corruptible_) == 0) corruptible_ = draw_node();
  count("corrupt a disk", std::to_string(corruptible_));
  rig_.kill_node(corruptible_);
  std::mt19937_64 random(random_());
  for (const auto& file : fs::directory_iterator(rig_.node_folder(corruptible_) / "store")) {
    if (random() % 3 != 0) scribble_on(file, random);
  }
  rig_.start_node(corruptible_);
}

void Nemesis::fill_disk() {
  const int node = draw_node();
  count("fill a disk", std::to_string(node));
  rig_.set_disk_full(node, true);
  run_lesser_faults(1s, 4s);
  rig_.set_disk_full(node, false);
}

// Whatever was acknowledged meanwhile without being saved is then lost with the nodes' memory.
void Nemesis::fill_all_disks() {
  count("fill every disk", "");
  const Instant from = now();
  for (const int node : rig_.members()) rig_.set_disk_full(node, true);
  std::this_thread::sleep_for(2s);
  if (below(2) == 0) kill_all_nodes();
  for (const int node : rig_.members()) rig_.set_disk_full(node, false);
  rig_.await_health();
  rig_.note({.from = from, .to = now(), .disks_full = true});
}

void Nemesis::kill_all_nodes() {
  count("kill every node", "");
  const Instant from = now();
  rig_.kill_all_nodes();
  for (const int node : rig_.members()) {
    std::this_thread::sleep_for(1ms * below(std::min(300, 1 + 4800 / rig_.size())));
    rig_.start_node(node);
  }
  rig_.await_health();
  rig_.note({from, now()});
}

void Nemesis::lose_majority() { isolate_nodes(2s); }
void Nemesis::outlast_deadline() { isolate_nodes(kBeyondDeadline); }

// A caller that polls the replicas hears from a majority though they can't hear each other. So it
// is let hear only from those that believe that they lead, and any answer that it gives is wrong.
void Nemesis::isolate_nodes(Milliseconds time) {
  count("cut every node off from the others", fmt::format("for {} ms", time.count()));
  const Instant from = now();
  rig_.proxy().set_cut([](Party one, Party other) { return one.is_node() && other.is_node(); },
                       below(2) == 0);
  rig_.proxy().set_edit(blocks::Poll::kMethod, [](const Buffer& bytes) {
    blocks::Poll::Reply reply = wire::decode<blocks::Poll::Reply>(bytes).value();
    std::erase_if(reply,
                  [](const blocks::Standing& replica) { return replica.members.voters.empty(); });
    return wire::encode_flat(reply);
  });
  const Instant complete = now();
  std::this_thread::sleep_for(time);
  rig_.note({complete, now(), rig_.founders() <= Rig::kMostCarried});
  rig_.proxy().set_edit(blocks::Poll::kMethod, nullptr);
  rig_.proxy().set_cut(nullptr);
  rig_.await_health();
  rig_.note({from, now()});
}

}  // namespace tarn::faults
