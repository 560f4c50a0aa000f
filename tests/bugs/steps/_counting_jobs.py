"""One counting job in both languages. Day K adds 1 to element K of `total`, and from day 2 on of `late` too.

Its first step clips `rain`, and so mostly writes nothing. It makes any of those arrays that is missing. Its arguments are the
arrays' folder, the start of its steps' names, its first day, its number of days, and its habits. If it `waits`, it prints "busy" in
its last step, and goes on after a line of input. It then prints "done", or its error.
"""

CPP = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const std::string folder = words[1], steps = words[2], habits = words[5];
  const int first = std::atoi(words[3]), days = std::atoi(words[4]);
  const auto has = [&](const char* habit) { return habits.find(habit) != habits.npos; };
  const auto get = [&](const char* name) {
    const std::string full = folder + name;
    return tarn::list(full).empty() ? tarn::create<long>(full, tarn::Domain{32}) : tarn::open<long, 1>(full);
  };
  const auto total = get("total"), late = get("late"), rain = get("rain");
  auto scratch = total;
#ifndef BEFORE_LEDGERS
  if (has("scratch")) {
    has("removes") ? tarn::remove(folder + "scratch") : tarn::remove_intermediate(folder + "scratch");
    scratch = get("scratch");
    tarn::accept_job(steps.substr(0, steps.size() - 1));
  }
#endif
  tarn::step(tarn::named(steps + "clip"), [&] { if (rain(0) < 0) rain(0) = 0; });
  for (int day = first; day < days; ++day) {
    tarn::step(tarn::named(steps + std::to_string(day)), [&] {
      if (has("scratch")) scratch(0) = 0;
      total(day) += 1;
      if (day >= 2) late(day) += 1;
      if (has("waits") && day + 1 == days) std::puts("busy"), std::fflush(stdout), std::getchar();
    });
  }
  if (has("tidies")) tarn::remove(folder + "scratch");
  std::puts("done");
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""

# Each line of input is run by a program of its own, which is forked before any has connected.
PYTHON = """
import os, sys, numpy as np, tarn, xarray as xr
lines = open(0, "rb", buffering=0)

def job(folder, steps, first, days, habits):
    total, late, rain = (folder + name for name in ("total", "late", "rain"))
    for name in total, late, rain:
        if not tarn.names(name): tarn.create(name, 32, "int64", dims=["x"])
    def add(name, day): tarn.save(tarn.open_dataarray(name) + (np.arange(32) == day), name, mode="w")
    def clip():
        if tarn.open(rain)[0] < 0: tarn.save(xr.DataArray(np.zeros(32, int), dims="x"), rain, mode="w")
    def work():
        add(total, day)
        if day >= 2: add(late, day)
        if "renames" in habits: tarn.save(xr.DataArray([day]), folder + "draft", mode="w")
        if "prepares" in habits and day == 0: tarn.save(xr.DataArray([0]), folder + "setup", mode="w")
        if "waits" in habits and day + 1 == int(days): print("busy", flush=True), lines.readline()
    tarn.step(clip, name=steps + "clip")
    for day in range(int(first), int(days)):
        if not tarn.step(work, name=f"{steps}{day}"): continue
        if "renames" in habits: tarn.rename(folder + "draft", f"{folder}day-{day}")
        if "prepares" in habits and day == 0: tarn.remove_intermediate(folder + "setup")

for line in iter(lines.readline, b""):
    if os.fork() == 0:
        try:
            job(*line.decode().split())
            print("done", flush=True)
        except Exception as error:
            print(error if isinstance(error, tarn.Error) else repr(error), flush=True)
        os._exit(0)
    os.wait()
"""

# What a user does by hand. Each line is an expression.
BY_HAND = """
import sys, tarn
from tarn import copy, names, remove, rename, settle, undelete
def make(name, index, value): tarn.create(name, 32, "int64", dims=["x"])[index] = value
def values(folder): return {name[len(folder):]: tarn.open(name)[...].tolist() for name in names(folder)}
for line in sys.stdin:
    try: print(repr(eval(line)), flush=True)
    except tarn.Error as error: print(repr(f"error: {error}"), flush=True)
"""
