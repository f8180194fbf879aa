#pragma once
#include <cstdio>
#include <cstdlib>
#define TUNE(n, d) ([] { static const double v = getenv(n) ? atof(getenv(n)) : (d); return v; }())
#define DBG(t, f, ...) do { if (TUNE("DBG", 0)) fprintf(stderr, "@%.2f " f "\n", (double((t).ns) - TUNE("DBG", 0)) * 1e-9, __VA_ARGS__); } while (0)
