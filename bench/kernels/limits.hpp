// What this machine's disk and loopback network can do. Each is measured once, when first asked.
#pragma once

namespace kernels {

double round_trip_seconds();
double sync_seconds();
// With every core at it.
double network_bytes_per_second();
double disk_bytes_per_second();

}  // namespace kernels
