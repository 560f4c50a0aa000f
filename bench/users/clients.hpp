// Clients that do element operations, each in a process of its own, and the check of their answers.
#pragma once

#include <list>
#include <map>
#include <string>

#include "support/process.hpp"

namespace tarn::testing {

// For a program that uses the same cluster as this one.
Command on_cluster(std::vector<std::string> arguments);

// The whole life of one client: 100 operations a second until SIGTERM. Half are writes, and half
// are on a few hot counters. It prints each, and throws at an error or a stale answer.
void run_client(int number);

class Clients {
 public:
  explicit Clients(int count);

  // The operations that start from now on are reported under this name.
  void begin_phase(std::string name);

  // Stops the clients and prints each phase's latencies. Throws if one of them failed, or an
  // increment was lost or applied twice.
  void finish();

 private:
  std::list<Process> processes_;
  std::map<double, std::string> phases_;  // By the time at which they began.
};

}  // namespace tarn::testing
