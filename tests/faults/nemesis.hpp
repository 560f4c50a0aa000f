// Draws faults from a seed, and inflicts them on a rig under load.
//
// It keeps within what the promises cover: one node at a time is faulty, and has caught up before
// the next, except in an outage, which it notes in the record. Callers, workers and messages suffer
// meanwhile too. The seed fixes the draws, but not the timing of real processes.
#pragma once

#include <map>
#include <random>
#include <string>

#include "faults/bad_links.hpp"
#include "faults/rig.hpp"

namespace tarn::faults {

class Nemesis {
 public:
  // This many rounds meet each fault of a node.
  static constexpr int kRoundsPerDeck = 13;
  static constexpr int kChangesPerDeck = 5;

  // Starts the callers, with two of each role. Each fault is told to `log` as a line.
  Nemesis(Rig& rig, std::function<void(const std::string&)> log,
          std::initializer_list<const char*> roles = {"mix", "mix", "model"});

  // One fault of a node, with a few lesser ones during it and after it.
  void run_round();

  // One change of the cluster's members or of where replicas are, with other faults meanwhile.
  void run_change();

  // Adds nodes at once, and fails one while the groups split and another while they move.
  void grow_by(int nodes);

  // One fault of a node's links, with a few lesser ones during it. They are dealt from a deck of
  // all bad_links().
  void run_bad_link();

  // One node's link crawls until the node is set aside, and a moment longer. The next spell may
  // begin while it still is. Gives whether it was.
  bool run_slow_spell();

  // Cuts every node off from every other for longer than the callers' deadline.
  void outlast_deadline();

  int total() const;
  const std::map<std::string, int>& counts() const { return counts_; }

 private:
  using Fault = void (Nemesis::*)();
  using Milliseconds = std::chrono::milliseconds;

  // Faults of nodes.
  void kill_node();
  void kill_node_in_commit();
  void pause_node();
  void cut_node();
  void cut_node_in_commit();
  void empty_disk();
  void roll_back_disk();
  void corrupt_disk();
  void fill_disk();
  void fill_all_disks();
  void kill_all_nodes();
  void lose_majority();

  // Changes.
  void add_node();
  void drain_node();
  void replace_node();
  void await_repair();
  void restart_in_turn();

  // Lesser faults.
  void kill_caller();
  void kill_caller_in_commit();
  void pause_caller_in_commit();
  void cut_caller();
  void break_connections();
  void kill_worker();
  void pause_worker();
  void lose_reply();
  void repeat_request();
  void disturb_peers();
  void echo_requests();

  void start_caller(const std::string& role);
  void run_and_recover(Fault fault);
  void disturb_move();
  void run_lesser_faults(Milliseconds least, Milliseconds most);
  void isolate_nodes(Milliseconds time);
  void cut(int node);
  bool in_commit(const std::function<void(int caller, int node, const std::string& when)>& spring);
  os::Descriptor draw_worker();
  int draw_node();
  int draw_carried_node();
  int next_after(int node) const;
  int draw_among(const std::vector<int>& some) { return some[below(some.size())]; }
  int draw_caller();
  int below(std::size_t limit) { return static_cast<int>(random_() % limit); }
  Fault draw(std::vector<Fault>& deck, std::initializer_list<Fault> all);
  void count(const std::string& kind, const std::string& details);

  Rig& rig_;
  std::function<void(const std::string&)> log_;
  std::mt19937_64 random_;
  nlohmann::json status_;  // From when the cluster was last healthy.
  std::vector<Fault> node_deck_;
  std::vector<Fault> change_deck_;
  std::vector<Fault> lesser_deck_;
  std::vector<BadLink> link_deck_;
  Proxy::Cut node_cut_;
  std::map<std::string, std::size_t> starts_;  // Of callers, by role.
  int corruptible_;
  std::map<std::string, int> counts_;
};

}  // namespace tarn::faults
