// Random bodies, and a serial model of what the manual says that they do.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <tarn/tarn.hpp>
#include <vector>

namespace tarn::scenario {

using detail::Bits;
using detail::Point4;

inline constexpr int kArrays = 3;

// Extents have four axes, the unused ones first.
struct Shape {
  ElementType type = ElementType::float64;
  Point4 extents{};

  Index size() const { return detail::Lattice{.count = extents}.size(); }
  Point4 index_at(Index position) const { return detail::Lattice{.count = extents}.at(position); }
  Index position_of(const Point4& index) const;
};

// Where a body reads and writes: the cluster, or the model.
class Memory {
 public:
  virtual ~Memory() = default;
  virtual Bits read(int array, const Point4& index) = 0;
  virtual void assign(int array, const Point4& index, Bits value) = 0;
  virtual void add(int array, const Point4& index, Bits increment) = 0;
  // Runs the rest of a script as an `on`, and returns its hash.
  virtual std::uint64_t call(int array, const Point4& index, const struct Script& rest) = 0;
};

struct Instruction {
  enum class Kind : std::uint8_t { kRead, kAssign, kAdd, kCall, kThrow };
  enum class Place : std::uint8_t { kOwn, kNeighbour, kScattered, kHot, kPrevious };
  Kind kind = Kind::kRead;
  Place place = Place::kOwn;
  std::uint8_t array = 0;
  std::uint8_t called = 0;   // How many of the next instructions a call takes with it.
  std::uint32_t one_in = 1;  // Iterations that carry it out.
};

// Each value that is read goes into a hash, from which later indices and values are drawn.
struct Script {
  std::array<Shape, kArrays> shapes;
  std::array<Instruction, 8> instructions;
  int next = 0;
  int end = 0;
  bool wild = false;  // Floats may be infinite, NaN or huge.
  std::uint64_t hash = 0;
  Point4 own{};
  Point4 previous{};

  std::uint64_t run(Memory& memory) const;
  std::uint64_t run_at(Memory& memory, const Point4& index) const;
};

Bits value_from(std::uint64_t hash, ElementType type, bool wild);
// The manual promises a NaN, but not which.
Bits canonical(Bits value, ElementType type);
// Rounded once.
Bits sum_of(ElementType type, Bits value, const std::vector<Bits>& increments);

struct Model {
  std::array<std::vector<Bits>, kArrays> values;

  // Returns each iteration's hash. If one throws it changes nothing, and gives its position.
  struct Ran {
    std::vector<std::uint64_t> hashes;
    std::optional<Index> failed;
  };
  Ran loop(const Point4& extents, const Script& script);
};

}  // namespace tarn::scenario
