// A user's program, with globals of many kinds. Each scenario is a main and a body.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <sstream>
#include <utility>
#include <vector>

#include "library.hpp"
#include "runtime.hpp"

using runtime::launch;

[[gnu::section(".preinit_array"), gnu::used]] constexpr auto kAtLoad = runtime::mark_load;

int setting(const char* name) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoi(text) : 0;
}

template <class... Values>
std::string show(const Values&... values) {
  std::ostringstream text;
  const char* separator = "";
  ((text << std::exchange(separator, " ") << values), ...);
  return text.str();
}

struct Shape {
  virtual ~Shape() = default;
  virtual int sides() const { return 0; }
};
struct Square : Shape {
  int sides() const override { return 4; }
};

double step = 1;
int count = 0;
bool flag = false;
std::array<std::int64_t, 2> like_pointers;
std::array<double, 5 << 20> large;

const char* label = "old";
double (*function)(double) = nullptr;
double* pointer = nullptr;

std::vector<int> early{1, 2, 3};
int* early_c = static_cast<int*>(std::calloc(4, sizeof(int)));
std::string title = "a title that is too long to lie within the string";
std::vector<double> late;
std::map<std::string, int> names{{"one", 1}};
std::unique_ptr<Shape> shape;
std::function<int()> closure;
char* const from_a_library = strdup("old");

const int from_environment = setting("VALUE");
const std::vector<int> sized_by_environment(setting("VALUE"), 7);
std::vector<int> table(setting("TABLE"), 5);
const std::vector<int> filled_by_environment(setting("TABLE"), setting("FILL"));
const std::vector<int> huge_table(setting("HUGE"), 8);
const std::vector<const char*> table_of_pointers(setting("POINTERS"), from_a_library);

std::vector<int>& local_static() {
  static std::vector<int> values(3, count);
  return values;
}

void change_scalars() {
  launch();
  launch();
  step = 0.25, count = 7, flag = true;
  like_pointers = {31274997404922, 0x3000'0000'0000};
  launch();
  step = 1, count = 0, flag = false;
  like_pointers = {};
  launch();
}

void change_pointers() {
  label = "new";
  function = std::cbrt;
  pointer = &step;
  launch();
}

// Each number is kept a second time in a form that looks like no address.
std::array<std::array<std::uintptr_t, 2>, 6> numbers;

void keep_addresses_as_numbers() {
  late.assign(10, 1);
  const int local = 0;
  auto* next = numbers.data();
  for (const void* address : std::array<const void*, 6>{&step, early.data(), late.data(), &local,
                                                        stdout, from_a_library}) {
    const auto number = reinterpret_cast<std::uintptr_t>(address);
    *next++ = {number, ~number};
  }
  launch();
}

std::string describe_numbers() {
  return show(std::ranges::count_if(numbers, [](auto pair) { return pair[0] != ~pair[1]; }),
              "changed,", std::ranges::count_if(numbers, [](auto pair) { return pair[0] != 0; }));
}

std::string catch_from_library() {
  try {
    return show(std::stoi("none"));
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

void change_in_place() {
  early[1] = 20;
  early_c[3] = 9;
  title[0] = 'A';
  names["one"] = 11;
  launch();
}

void allocate_in_main() {
  early.resize(100, 4);
  late.assign(1000, 0.5);
  title = "short";
  names["a name that is too long to lie within the string"] = 2;
  shape = std::make_unique<Square>();
  closure = [values = std::vector<int>{8, 9}] { return values[1]; };
  launch();
  launch();
  late[999] = 3;
  launch();
}

std::string spoil_globals() {
  std::string seen = show(count, early.size(), early[0], late.size(), late[0], early_c[0]);
  count += 100;
  early[0] = -1;
  early.resize(5000);
  late[0] = -1;
  late = std::vector<double>(9);
  early_c[0] = -1;
  early_c = static_cast<int*>(std::realloc(early_c, 4000));
  return seen;
}

void launch_for_spoiler() {
  late = {2, 2};
  launch();
  launch();
  count = 1;
  launch();
}

void change_local_static() {
  count = 6;
  local_static();
  count = 0;
  launch();
  local_static()[2] = 8;
  launch();
}

void point_to_stack() {
  double local = 3;
  pointer = &local;
  launch();
  count = 1;
  launch();
  pointer = nullptr;
}

void fill_large() {
  std::fill_n(large.begin(), 1 << 17, 1.5);
  launch();
  large.fill(2.5);
  count = 1;
  launch();
  large.fill(0);
  count = 0;
  launch();
  large.fill(2.5);
  launch();
}

void change_libraries() {
  launch();
  configure_library();
  named_by_the_program = 9;
  set_pool_size(16);
  launch();
  launch();
}

void launch_with_more_tables() {
  launch();
  runtime::launch_after(1);
  launch();
}

template <auto change>
void change_and_launch() {
  change();
  launch();
}

constexpr std::array kScenarios{
    runtime::Scenario{"scalars", change_scalars,
                      [] { return show(step, count, flag, like_pointers[0], like_pointers[1]); }},
    runtime::Scenario{"pointers", change_pointers,
                      [] { return show(label, function(27), pointer == &step); }},
    runtime::Scenario{"in_place", change_in_place,
                      [] { return show(early[1], early_c[3], title[0], names.at("one")); }},
    runtime::Scenario{"allocated", allocate_in_main,
                      [] {
                        return show(early.size(), early[99], late.at(999), title,
                                    names.begin()->second, shape->sides(), closure());
                      }},
    runtime::Scenario{"spoiled", launch_for_spoiler, spoil_globals},
    runtime::Scenario{"local_static", change_local_static, [] { return show(local_static()[2]); }},
    runtime::Scenario{"write", launch, [] { return show(++step); }},
    runtime::Scenario{"write_owned", launch, [] { return show(++early[1]); }},
    runtime::Scenario{"addresses", keep_addresses_as_numbers, describe_numbers},
    runtime::Scenario{"exception", launch, catch_from_library},
    runtime::Scenario{"stack", point_to_stack,
                      [] { return count == 0 ? "unused" : show(*pointer); }},
    runtime::Scenario{"huge_vector", change_and_launch<[] { late.assign(1 << 20, 1); }>,
                      [] { return show(late[500000]); }},
    runtime::Scenario{"large", fill_large,
                      [] { return count == 1 ? "unused" : show(large[100000]); }},
    runtime::Scenario{"environment", launch,
                      [] { return show(from_environment, sized_by_environment.size()); }},
    runtime::Scenario{"library", change_libraries,
                      [] { return show(describe_library(), get_pool_size()); }},
    runtime::Scenario{"untracked", change_and_launch<[] { from_a_library[0] = 'n'; }>,
                      [] { return show(from_a_library[0]); }},
    runtime::Scenario{"table_of_pointers", change_and_launch<[] { from_a_library[0] = 'n'; }>,
                      [] { return show(table_of_pointers[2500][0]); }},
    runtime::Scenario{"filled", launch_with_more_tables,
                      [] { return show(filled_by_environment.at(50'000), huge_table.back()); }},
    runtime::Scenario{"table", change_and_launch<[] { table[10] = 6; }>,
                      [] { return show(table[9], table[10]); }},
};

int main(int /*count*/, char** arguments) { return runtime::run(arguments, kScenarios); }
