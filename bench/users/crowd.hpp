// Nightly runs that many users start on one cluster.
#pragma once

#include <list>
#include <string>

#include "support/local_cluster.hpp"

namespace tarn::testing {

struct NightlySize {
  int lat = 0;
  int lon = 0;
  int cycles = 0;
};

inline constexpr NightlySize kSmallRun{256, 640, 2};

// Throws unless it ended well.
Outcome succeeded(Outcome outcome);

// By the operator if `user` is empty. The arrays are named after the user.
Command nightly_of(const LocalCluster& cluster, const std::string& user, NightlySize size);
Command reserved(Command command);
std::string reference_lines(NightlySize size);
// Runs it to its end, and throws unless it prints those lines.
double seconds_of(const Command& command, const std::string& lines);

// Small runs, each of a user of its own. They are killed on destruction.
class Crowd {
 public:
  Crowd(const LocalCluster& cluster, int count, int cycles = kSmallRun.cycles);

  // Throws unless each ends well, with the right lines.
  void finish();
  // Kills them. Throws if one had failed, or printed a wrong line. Gives how many cycles they
  // saved.
  std::size_t stop();

 private:
  const int cycles_;
  std::list<Process> programs_;
};

}  // namespace tarn::testing
