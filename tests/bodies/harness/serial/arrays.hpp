// Arrays as the manual defines them. A read gives a plain number, and a write is `a.write(i) = x`.
#pragma once

#include <functional>
#include <optional>

#include "exact_sum.hpp"

namespace serial {

template <int Rank>
using Point = std::array<Index, Rank>;

enum class Distribution { block, block_cyclic, cyclic };

template <int Rank>
struct Domain {
  template <class... Extents>
  explicit Domain(Extents... given) : extents{given...} {}
  Domain distributed(Distribution, const Point<Rank>& = {}) const { return *this; }

  Index size() const { return std::reduce(extents.begin(), extents.end(), 1L, std::multiplies{}); }
  Index position_of(const Point<Rank>& index) const {
    Index position = 0;
    for (int a = 0; a < Rank; ++a) {
      if (index[a] < 0 || index[a] >= extents[a]) throw std::out_of_range("out of bounds");
      position = position * extents[a] + index[a];
    }
    return position;
  }
  Point<Rank> index_at(Index position) const {
    Point<Rank> index{};
    for (int a = Rank - 1; a >= 0; position /= extents[a--]) index[a] = position % extents[a];
    return index;
  }

  Point<Rank> extents;
};
template <class... Extents>
Domain(Extents...) -> Domain<sizeof...(Extents)>;

// Each array's values, and the writes that are not yet part of them.
class AnyStore {
 public:
  static inline std::vector<std::unique_ptr<AnyStore>> all;
  static inline bool in_loop = false;

  virtual ~AnyStore() = default;
  virtual void end_iteration() = 0;
  virtual void end_loop(bool keep) = 0;
  // Returns a function that puts the present values back.
  virtual std::function<void()> save() = 0;
};

template <class T>
using Increment = std::conditional_t<std::is_integral_v<T>, T, f64>;

template <class T>
class Store : public AnyStore {
 public:
  explicit Store(std::vector<T> values) : values_(std::move(values)) {}
  const std::vector<T>& values() const { return values_; }

  T read(Index position) const {
    const auto own = own_.find(position);
    return own == own_.end() ? values_[position] : own->second.on_top_of(values_[position]);
  }
  void assign(Index position, T value) {
    own_[position] = {value, {}};
    end_write();
  }
  void add(Index position, Increment<T> increment) {
    own_[position].increments.push_back(increment);
    end_write();
  }
  void limit(Index position, T value, bool raises) {
    (raises ? own_[position].floors : own_[position].ceilings).push_back(value);
    end_write();
  }

  void end_iteration() override {
    for (const auto& [position, own] : own_) {
      Write& write = loop_[position];
      if (own.assigned) write.assigned = own.assigned;
      write.increments.insert(write.increments.end(), own.increments.begin(), own.increments.end());
      write.ceilings.insert(write.ceilings.end(), own.ceilings.begin(), own.ceilings.end());
      write.floors.insert(write.floors.end(), own.floors.begin(), own.floors.end());
    }
    own_.clear();
  }
  void end_loop(bool keep) override {
    if (!keep) loop_.clear();
    for (const auto& [position, write] : loop_)
      values_[position] = write.on_top_of(values_[position]);
    own_.clear();
    loop_.clear();
  }
  std::function<void()> save() override {
    return [this, values = values_] { values_ = values; };
  }

 private:
  struct Write {
    std::optional<T> assigned;
    std::vector<Increment<T>> increments;
    std::vector<T> ceilings{}, floors{};

    static bool is_less(T a, T b) {
      return a < b || (a == b && std::signbit(a) && !std::signbit(b));
    }
    T on_top_of(T old) const {
      T value = with_increments(old);
      for (const T ceiling : ceilings)
        if (std::isnan(ceiling) || is_less(ceiling, value)) value = ceiling;
      for (const T floor : floors)
        if (std::isnan(floor) || is_less(value, floor)) value = floor;
      return value;
    }
    T with_increments(T old) const {
      if (increments.empty()) return assigned.value_or(old);
      auto terms = increments;
      terms.push_back(assigned.value_or(old));
      return static_cast<T>(exact_sum<T>(terms));
    }
  };

  void end_write() {
    if (in_loop) return;
    end_iteration();
    end_loop(true);
  }

  std::vector<T> values_;
  std::map<Index, Write> own_;
  std::unordered_map<Index, Write> loop_;
};

template <class T>
struct Written {
  Store<T>* store;
  Index position;

  void operator=(T value) { store->assign(position, value); }
  void operator+=(Increment<T> increment) { store->add(position, increment); }
  void operator-=(Increment<T> decrement) {
    if constexpr (std::is_integral_v<T>) {
      *this += static_cast<T>(0 - static_cast<u64>(decrement));
    } else {
      *this += -decrement;
    }
  }
  void lower_to(T value) { store->limit(position, value, false); }
  void raise_to(T value) { store->limit(position, value, true); }
  void operator++(int) { *this += T{1}; }
  void operator--(int) { *this -= T{1}; }
  void operator*=(auto factor) { *this = static_cast<T>(now() * factor); }
  void operator/=(auto divisor) { *this = static_cast<T>(now() / divisor); }
  T now() const { return store->read(position); }
};

template <class T, int Rank>
struct Array {
  Domain<Rank> domain;
  Store<T>* store;

  T operator()(auto... index) const {
    return store->read(domain.position_of({static_cast<Index>(index)...}));
  }
  Written<T> write(auto... index) const {
    return {store, domain.position_of({static_cast<Index>(index)...})};
  }
  std::vector<T> get() const { return store->values(); }
};

}  // namespace serial
