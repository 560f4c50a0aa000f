#include "model.hpp"

#include <cmath>
#include <limits>
#include <stdexcept>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using detail::from_bits;
using detail::to_bits;

Point4 index_for(const Instruction& instruction, const Script& script) {
  const Shape& shape = script.shapes.at(instruction.array);
  using Place = Instruction::Place;
  if (instruction.place == Place::kScattered) return shape.index_at(script.hash % shape.size());
  if (instruction.place == Place::kHot)
    return shape.index_at(mix(script.hash % 3, 0) % shape.size());
  Point4 index = instruction.place == Place::kPrevious ? script.previous : script.own;
  if (instruction.place == Place::kNeighbour) ++index[script.hash % kMaxRank];
  for (int axis = 0; axis < kMaxRank; ++axis) index[axis] %= shape.extents[axis];
  return index;
}

template <class Float>
Float float_from(std::uint64_t hash, bool wild) {
  using Limits = std::numeric_limits<Float>;
  const Float sign = (hash & 1) == 0 ? 1 : -1;
  const std::uint64_t kind = (hash >> 1) % 64;
  if (kind < 12) return sign * 0;
  if (kind < 14) return sign * Limits::denorm_min();
  if (wild && kind == 14) return sign * Limits::infinity();
  if (wild && kind < 24) return sign * Limits::max();
  if (wild && kind == 24) return Limits::quiet_NaN();
  return sign * std::ldexp(static_cast<Float>(hash >> 11), static_cast<int>(hash % 101) - 100);
}

struct Write {
  std::optional<Bits> assigned;
  std::vector<Bits> increments;
};
using Writes = std::map<std::pair<int, Index>, Write>;

class Iteration : public Memory {
 public:
  Iteration(const Model& before, const Script& script) : before_(before), script_(script) {}

  Bits read(int array, const Point4& index) override {
    const Write& own = write_to(array, index);
    const Shape& shape = script_.shapes.at(array);
    return sum_of(shape.type,
                  own.assigned.value_or(before_.values.at(array)[shape.position_of(index)]),
                  own.increments);
  }
  void assign(int array, const Point4& index, Bits value) override {
    write_to(array, index) = {value, {}};
  }
  void add(int array, const Point4& index, Bits increment) override {
    write_to(array, index).increments.push_back(increment);
  }
  std::uint64_t call(int /*array*/, const Point4& /*index*/, const Script& rest) override {
    return rest.run(*this);
  }

  Writes writes;

 private:
  Write& write_to(int array, const Point4& index) {
    return writes[{array, script_.shapes.at(array).position_of(index)}];
  }

  const Model& before_;
  const Script& script_;
};

}  // namespace

Index Shape::position_of(const Point4& index) const {
  Index position = 0;
  for (int axis = 0; axis < kMaxRank; ++axis) position = position * extents[axis] + index[axis];
  return position;
}

std::uint64_t Script::run(Memory& memory) const {
  using Kind = Instruction::Kind;
  Script now = *this;
  while (now.next < end) {
    const Instruction instruction = instructions.at(now.next++);
    const int array = instruction.array;
    const Shape& shape = shapes.at(array);
    now.hash = mix(now.hash, now.next);
    if (shape.size() == 0 || (now.hash >> 20) % instruction.one_in != 0) continue;
    const Point4 index = now.previous = index_for(instruction, now);
    const Bits value = value_from(mix(now.hash, 1), shape.type, wild);
    if (instruction.kind == Kind::kThrow) throw std::runtime_error("as planned");
    if (instruction.kind == Kind::kAssign) memory.assign(array, index, value);
    if (instruction.kind == Kind::kAdd) memory.add(array, index, value);
    if (instruction.kind == Kind::kRead)
      now.hash = mix(now.hash, canonical(memory.read(array, index), shape.type));
    if (instruction.kind == Kind::kCall) {
      Script rest = now;
      now.next = rest.end = std::min(end, now.next + instruction.called);
      now.hash = memory.call(array, index, rest);
    }
  }
  return now.hash;
}

std::uint64_t Script::run_at(Memory& memory, const Point4& index) const {
  Script here = *this;
  here.own = here.previous = index;
  for (const Index coordinate : index) here.hash = mix(here.hash, coordinate);
  return here.run(memory);
}

Bits value_from(std::uint64_t hash, ElementType type, bool wild) {
  if (type == ElementType::float32) return to_bits(float_from<float>(hash, wild));
  if (type == ElementType::float64) return to_bits(float_from<double>(hash, wild));
  return hash >> (64 - 8 * size_of(type));
}

Bits canonical(Bits value, ElementType type) {
  return with_element_type(type, [&]<class T>(T) {
    return std::isnan(from_bits<T>(value)) ? to_bits(std::numeric_limits<T>::quiet_NaN()) : value;
  });
}

Bits sum_of(ElementType type, Bits value, const std::vector<Bits>& increments) {
  if (increments.empty()) return value;
  if (type != ElementType::float32 && type != ElementType::float64) {
    for (const Bits increment : increments) value += increment;
    return value & ~Bits{0} >> (64 - 8 * size_of(type));
  }
  const bool single = type == ElementType::float32;
  detail::ExactSum total;
  const auto add = [&](Bits bits) {
    total.add(single ? from_bits<float>(bits) : from_bits<double>(bits));
  };
  add(value);
  std::ranges::for_each(increments, add);
  return single ? to_bits(total.to_float()) : to_bits(total.to_double());
}

Model::Ran Model::loop(const Point4& extents, const Script& script) {
  const Shape domain{.extents = extents};
  Ran ran;
  Writes all;
  for (Index position = 0; position < domain.size(); ++position) {
    Iteration iteration(*this, script);
    try {
      ran.hashes.push_back(script.run_at(iteration, domain.index_at(position)));
    } catch (const std::runtime_error&) {
      return {.failed = position};
    }
    for (const auto& [element, write] : iteration.writes) {
      Write& merged = all[element];
      if (write.assigned) merged.assigned = write.assigned;
      std::ranges::copy(write.increments, std::back_inserter(merged.increments));
    }
  }
  for (const auto& [element, write] : all) {
    Bits& value = values.at(element.first)[element.second];
    value = sum_of(script.shapes.at(element.first).type, write.assigned.value_or(value),
                   write.increments);
  }
  return ran;
}

}  // namespace tarn::scenario
