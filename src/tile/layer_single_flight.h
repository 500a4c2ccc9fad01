#pragma once

#include "common/result.h"
#include "common/single_flight.h"
#include "tile/layer_key.h"

namespace trafmat {

using LayerSingleFlight = SingleFlight<LayerKey, Result<LayerPtr>>;

}  // namespace trafmat
