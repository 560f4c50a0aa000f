// Whether a nightly run keeps to its window beside others. Each part makes a cluster of its own, of
// nodes with one thread, and throws at any error or wrong line.
#pragma once

#include "crowd.hpp"

namespace tarn::testing {

struct Window {
  NightlySize size{1024, 1280, 2};
  int others = 19;
  int clients = 200;
  int repeats = 3;
  int scale = 1;  // Of the night's field, and of its nodes' threads and memory.
  int outage_s = 120;
};

void beside_runs(const Window& window);
void beside_runs_in_short_memory(const Window& window);
void beside_idle_programs(const Window& window);
// Programs in short memory, together and one after another.
void queued_runs(const Window& window);
// A run beyond memory, beside programs and clients, that loses a node, the power, and its caller.
void rehearse_night(const Window& window);

// Clients beside programs, and then with a node killed.
void clients_at_peak(const Window& window);

// These two run in processes of their own. An idle program reads the archive once.
void create_archive();
[[noreturn]] void run_idle_program();

}  // namespace tarn::testing
