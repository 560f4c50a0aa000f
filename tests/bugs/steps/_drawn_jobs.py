"""Counting jobs, and a Python that runs them. Each keeps its arrays in one folder."""

from rig import program

# Each day adds 1 to the next element, so a step that is repeated writes another group.
CPP_JOB = program(
    r"""
#include <cstdio>
#include <numeric>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const std::string folder = words[1];
  const auto log = tarn::open<long, 1>(folder + "total");
  const auto count = [&] { const auto all = log.get(); return std::accumulate(all.begin(), all.end(), 0L); };
  for (int day = words[3] ? std::atoi(words[3]) : 0; day < std::atoi(words[2]); ++day)
    tarn::step(tarn::named(folder + std::to_string(day)), [&] { log(count() % 12) += 1; });
  std::printf("%ld\n", count());
} catch (const tarn::Error& error) { std::printf("error: %s\n", error.what()); }
""",
    "-O0",
)
SERVER = """
import sys, numpy as np, tarn, xarray as xr
from tarn import copy, create_tag, forget_job, names, open_dataarray, remove, rename, save, settle, undelete

def replace(name, source, more=0): save(open_dataarray(source) + more, name, mode="w")
def replace_loaded(name, source): save(open_dataarray(source).load() * 1, name, mode="w")
def replace_padded(name, source): save(open_dataarray(source).pad(x=(0, 1), constant_values=0), name, mode="w")
def reset(name, step): tarn.step(lambda: save(xr.DataArray(np.zeros(12, int), dims="x"), name, mode="w"), name=step)
def create(name): tarn.create(name, 12, "int64", distribution="cyclic", block=[1], dims=["x"])

def total(folder, days, steps=None):
    name = folder + "total"
    for day in range(days): tarn.step(lambda: replace(name, name, 1), name=f"{steps or folder}{day}")
    values = set(tarn.open(name)[:12].tolist())
    return values.pop() if len(values) == 1 else values

def lone(folder, days): return total(folder, days, "lone-")  # Each step is a job by itself.

def moving(folder, days):
    "It renames its result, and begins a second count on day 3."
    def count(name): return int(tarn.open(name)[0]) if name in names(name) else 0
    def step():
        save(xr.DataArray([count(folder + "total") + 1]), folder + "next")
        save(xr.DataArray([day]), folder + "log", mode="w")
        if day >= 3: save(xr.DataArray([count(folder + "late") + 1]), folder + "late", mode="w")
    for day in range(days):
        if tarn.step(step, name=f"{folder}{day}"):
            remove(folder + "total")
            rename(folder + "next", folder + "total")
    return count(folder + "total") if count(folder + "late") == max(days - 3, 0) else "another late count"

def daily(folder, days):
    "After an odd number of days, it ends with the next day's scratch array in place."
    scratch = folder + "scratch"
    for day in range(days + days % 2):
        tarn.step(lambda: save(xr.DataArray([day]), scratch, mode="w"), name=f"{folder}prepare-{day}")
        if day < days and tarn.step(lambda: replace(f"{folder}{day}", scratch), name=f"{folder}{day}"):
            tarn.remove_intermediate(scratch)
    return sum(name == f"{folder}{tarn.open(name)[0]}" for name in names(folder))

for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except tarn.Error as error:
        print("error:", error, flush=True)
"""
