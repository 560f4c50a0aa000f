// What a launch moved and measured, for its report.
#pragma once

#include <map>
#include <string>

#include "placement/planner.hpp"

namespace tarn::worker {

// What became of the calls made by one `on` in the source.
struct SiteReport {
  std::uint64_t here = 0;
  std::uint64_t fetched = 0;
  std::uint64_t shipped = 0;
  std::uint64_t shipped_to_copy = 0;
  std::uint64_t bytes_shipped = 0;
  // The model's estimates, summed over all calls.
  double body_ns = 0;
  double reads = 0;
  // Its reasons, summed over the calls for which it compared shipping and fetching.
  std::uint64_t priced = 0;
  std::uint64_t owner_hot = 0;
  std::uint64_t link_bound = 0;
  double ship_ns = 0;
  double fetch_ns = 0;
  TARN_FIELDS(here, fetched, shipped, shipped_to_copy, bytes_shipped, body_ns, reads, priced,
              owner_hot, link_bound, ship_ns, fetch_ns)

  std::uint64_t calls() const { return here + fetched + shipped + shipped_to_copy; }
  void add(const SiteReport& other);
};

// What crossed the network for the sake of one array.
struct Moved {
  std::uint64_t iterations = 0;  // To its blocks.
  std::uint64_t iteration_bytes = 0;
  std::uint64_t elements_fetched = 0;
  std::uint64_t bytes_copied = 0;
  std::uint64_t write_bytes = 0;
  TARN_FIELDS(iterations, iteration_bytes, elements_fetched, bytes_copied, write_bytes)

  void add(const Moved& other);
};

// What else a launch moved and measured.
struct Traffic {
  std::map<std::string, Moved> arrays;  // By name.
  placement::Decisions decisions;
  std::uint64_t iterations_lent = 0;
  std::uint64_t iterations_staged = 0;  // That ended in a staged version.
  std::uint64_t iterations_planned = 0;
  std::uint64_t iterations_resumed = 0;   // That earlier tries had finished.
  std::uint64_t iterations_resident = 0;  // That the program ran itself, so it is never sent.
  std::uint64_t own_sweeps = 0;           // That workers began without leave.
  std::uint64_t ranges_given = 0;         // From the ends of sweeps, to idle workers.
  std::uint64_t threads = 0;
  double round_trip_ns = 0;  // The estimates at the end, summed over the threads.
  double ns_per_byte = 0;
  double queued_ns = 0;  // How long a single call waited for a thread, and then took.
  double ran_ns = 0;
  double dense_ns = 0;  // In dense rows and planned pieces, summed over the threads. It is sampled.
  TARN_FIELDS(arrays, decisions, iterations_lent, iterations_staged, iterations_planned,
              iterations_resumed, own_sweeps, ranges_given, threads, round_trip_ns, ns_per_byte,
              queued_ns, ran_ns, dense_ns)

  void add(const Traffic& other);
};

}  // namespace tarn::worker
