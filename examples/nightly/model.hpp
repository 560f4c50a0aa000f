// The nightly run's arithmetic: pure functions, the same for every implementation.
// Build with -ffp-contract=off, so that all of them agree bit for bit.
#pragma once
#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace nightly {

using i64 = std::int64_t;
using u64 = std::uint64_t;

inline constexpr i64 kLevels = 32;
inline constexpr i64 kTile = 64;   // a tile is all levels x 64 x 64 values: 1 MiB
inline constexpr i64 kPatch = 16;  // a patch is all levels x 16 x 16 values: 64 KiB
#ifndef NIGHTLY_COLUMN_ROUNDS
#define NIGHTLY_COLUMN_ROUNDS 200
#endif
inline constexpr int kColumnRounds = NIGHTLY_COLUMN_ROUNDS;

struct Size {
  i64 lat = 512;  // a multiple of 256
  i64 lon = 640;  // a multiple of 320
  int cycles = 4;
  int sweeps = 20;
  u64 seed = 1;

  i64 elements() const { return kLevels * lat * lon; }
  i64 lookups() const { return elements() / 8; }
  i64 calls() const { return elements() / 256; }  // of each kind: column and patch
};

struct Point {
  i64 level, y, x;
};

enum Stream : u64 { kField, kHotSpot, kLookup, kObserved, kColumn, kPatchCall };

inline u64 mix(u64 v) {
  v = (v ^ (v >> 32)) * 0xd6e8feb86659fd93ULL;
  v = (v ^ (v >> 32)) * 0xd6e8feb86659fd93ULL;
  return v ^ (v >> 32);
}

inline u64 draw(const Size& s, Stream stream, int cycle, i64 k) {
  return mix(mix(s.seed * 4096 + u64(cycle) * 8 + stream) + u64(k));
}

inline double unit(u64 bits) { return double(bits >> 11) * 0x1p-53; }

inline i64 flat(const Size& s, Point p) { return (p.level * s.lat + p.y) * s.lon + p.x; }

// An array's checksum is the wrapping sum of this over its elements, so order does not matter.
template <class T>
u64 digest(T value, i64 flat_index) {
  return mix(std::bit_cast<u64>(value) + u64(flat_index) * 0x9e3779b97f4a7c15ULL);
}

inline double initial(const Size& s, Point p) {
  return 290.0 - 2.0 * double(p.level) - 30.0 * double(p.y) / double(s.lat) +
         10.0 * unit(draw(s, kField, 0, flat(s, p)));
}

// Longitude wraps. At the edges of latitude and level the missing neighbour is the centre itself.
inline double diffuse(double centre, double west, double east, double south, double north,
                      double below, double above) {
  return 0.5 * centre + 0.1 * ((west + east) + (south + north)) + 0.05 * (below + above);
}

// Where access k falls. One rectangle holding 5% of the tiles draws 60% of the accesses,
// unevenly within itself, and lies somewhere else in each cycle.
inline Point position(const Size& s, Stream stream, int cycle, i64 k) {
  const u64 rows = u64(s.lat / kTile), cols = u64(s.lon / kTile);
  const u64 a = draw(s, stream, cycle, k), b = mix(a);
  const u64 pick = a >> 40;  // 24 bits
  u64 row, col;
  if ((a & 0xffff) * 19 < 11 * 0x10000) {
    const u64 spot = draw(s, kHotSpot, cycle, 0), hot_rows = rows / 4, hot_cols = cols / 5;
    const u64 rank = (((pick * pick) >> 24) * hot_rows * hot_cols) >> 24;
    row = (spot & 0xffff) % (rows - hot_rows + 1) + rank / hot_cols;
    col = ((spot >> 16) % cols + rank % hot_cols) % cols;
  } else {
    const u64 tile = (pick * rows * cols) >> 24;
    row = tile / cols;
    col = tile % cols;
  }
  return {i64(b & 31), i64(row * kTile + ((b >> 8) & 63)), i64(col * kTile + ((b >> 16) & 63))};
}

// A lookup's second point, known only once its first value has been read.
inline Point upstream(const Size& s, Point p, double first) {
  const u64 bits = mix(std::bit_cast<u64>(first));
  return {p.level, std::clamp<i64>(p.y + i64(bits & 15) - 8, 0, s.lat - 1),
          (p.x + i64((bits >> 4) & 15) - 8 + s.lon) % s.lon};
}

inline double innovation(const Size& s, int cycle, i64 k, double first, double second) {
  return 220.0 + 60.0 * unit(draw(s, kObserved, cycle, k)) - 0.5 * (first + second);
}

// Much arithmetic on little data. It is generic over its number type, so that it can run in lanes.
template <class Number>
Number relax(std::array<Number, kLevels> column, Number flux) {
  for (int round = 0; round < kColumnRounds; ++round)
    for (Number& t : column) {
      flux = 0.75 * flux + 0.25 * t;
      t = t + 0.001 * (flux - t);
    }
  return flux;
}

// `at(level, y, x)` reads the field.
template <class Read>
std::array<double, kLevels> column_at(Point p, Read&& at) {
  std::array<double, kLevels> column;
  for (i64 level = 0; level < kLevels; ++level) column[level] = at(level, p.y, p.x);
  return column;
}

inline double first_flux(i64 k) { return double(k & 1023); }

template <class Read>
double column_call(Point p, i64 k, Read&& at) {
  return relax(column_at(p, at), first_flux(k));
}

// Little arithmetic on much data. The patch lies within the tile that holds p.
template <class Read>
double patch_call(Point p, Read&& at) {
  const i64 y0 = std::min(p.y, p.y / kTile * kTile + kTile - kPatch);
  const i64 x0 = std::min(p.x, p.x / kTile * kTile + kTile - kPatch);
  double lanes[kPatch] = {};
  for (i64 level = 0; level < kLevels; ++level)
    for (i64 y = y0; y < y0 + kPatch; ++y)
      for (i64 lane = 0; lane < kPatch; ++lane) lanes[lane] += at(level, y, x0 + lane);
  double total = 0;
  for (double lane : lanes) total += lane;
  return total;
}

}  // namespace nightly
