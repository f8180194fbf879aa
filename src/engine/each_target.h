// Has Highway compile the source file HWY_TARGET_INCLUDE once for each kind of vector register.
// Include it before packs-inl.h.
#pragma once

// Registers of no fixed size cannot be members of a struct, and SSSE3 is not worth its build time.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_SSSE3)

// The exported `function` for the widest registers that Highway is allowed.
#define WAM_WIDEST(function) HWY_DYNAMIC_DISPATCH(function)

#include <hwy/foreach_target.h>
