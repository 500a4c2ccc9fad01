#pragma once

#include <dlfcn.h>

// The C library's definition of a function that this program replaces.
#define TRAFMAT_NATIVE(name)                                                   \
  ([] {                                                                        \
    static constinit decltype(&::name) function = nullptr;                     \
    if (function == nullptr) {                                                 \
      function = reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name)); \
    }                                                                          \
    return function;                                                           \
  }())
