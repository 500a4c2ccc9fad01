#pragma once

#include <string>
#include <vector>

#include "common/bytes.h"

// Each fuzzer defines these two functions.
namespace trafmat {

// Returns valid inputs to mutate, so that no corpus needs to be stored.
std::vector<std::string> make_seed_inputs();

// Aborts if `input` reveals a fault.
void test_input(ByteSpan input);

}  // namespace trafmat
