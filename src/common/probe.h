#pragma once
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <unistd.h>
namespace hlfs {
inline long probe_now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
struct Probes { long n[400]{}, t[400]{}; long start = 0; bool done = false;
  void add(int i, long d) { 
    if (i == 27) { if (!start) start = probe_now(); }
    if (!start || done) return;
    ++n[i]; t[i] += d;
    if (i == 27 && probe_now() > start + 2000000000 && getenv("PROBE")) { done = true; FILE* f = fopen(getenv("PROBE"), "a"); for (int j = 0; j < 400; ++j) if (n[j]) fprintf(f, "%d %ld %ld\n", j, n[j], t[j]); fclose(f); } } };
inline Probes probes;
}
