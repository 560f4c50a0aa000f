#include "worker/traffic.hpp"

namespace tarn::worker {

void SiteReport::add(const SiteReport& other) {
  here += other.here;
  fetched += other.fetched;
  shipped += other.shipped;
  shipped_to_copy += other.shipped_to_copy;
  bytes_shipped += other.bytes_shipped;
  body_ns += other.body_ns;
  reads += other.reads;
  priced += other.priced;
  owner_hot += other.owner_hot;
  link_bound += other.link_bound;
  ship_ns += other.ship_ns;
  fetch_ns += other.fetch_ns;
}

void Moved::add(const Moved& other) {
  iterations += other.iterations;
  iteration_bytes += other.iteration_bytes;
  elements_fetched += other.elements_fetched;
  bytes_copied += other.bytes_copied;
  write_bytes += other.write_bytes;
}

void Traffic::add(const Traffic& other) {
  for (const auto& [name, moved] : other.arrays) arrays[name].add(moved);
  decisions.add(other.decisions);
  iterations_lent += other.iterations_lent;
  iterations_staged += other.iterations_staged;
  iterations_resident += other.iterations_resident;
  iterations_planned += other.iterations_planned;
  iterations_resumed += other.iterations_resumed;
  own_sweeps += other.own_sweeps;
  ranges_given += other.ranges_given;
  threads += other.threads;
  round_trip_ns += other.round_trip_ns;
  ns_per_byte += other.ns_per_byte;
  queued_ns += other.queued_ns;
  ran_ns += other.ran_ns;
  dense_ns += other.dense_ns;
}

}  // namespace tarn::worker
