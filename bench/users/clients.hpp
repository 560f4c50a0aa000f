// Clients that do element operations, each in a process of its own, and the check of their answers.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "support/process.hpp"

namespace tarn::testing {

// The whole life of one client, until SIGTERM. Its calls fall due at random, whether or not earlier
// ones have ended, and each is timed from then. One client in ten runs a small loop each second.
// The others use five elements a second: half are writes, and half are on a few hot counters. It
// prints each call, and throws at an error or a stale answer.
void run_client(int number);
// These two are for the Clients below, and run in processes of their own.
void create_clients_arrays();
void print_counters();

class Clients {
 public:
  // A client's value of TARN_CLUSTER. Without this they are all the operator.
  using KeyFor = std::function<std::string(int number)>;

  Clients(const std::string& cluster_file, int count,
          std::map<std::string, std::string> environment = {}, const KeyFor& key_for = {});

  // The operations that start from now on are reported under this name.
  void begin_phase(std::string name);

  // Stops the clients and prints each phase's latencies. Throws if one of them failed, or an
  // increment was lost or applied twice.
  void finish();

 private:
  Command command_with(std::vector<std::string> arguments) const;

  std::map<std::string, std::string> environment_;
  std::list<Process> processes_;
  std::map<double, std::string> phases_;  // By the time at which they began.
};

}  // namespace tarn::testing
