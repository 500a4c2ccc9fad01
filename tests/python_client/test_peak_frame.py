import trafmat


def test_peak_frame_marks_counts_of_mixed_rates():
    peaks = {"max_fan_out": {"value": 5}, "max_source_packets": {"value": 9, "mixed_rates": True}}
    frame = trafmat.make_peak_frame([{"time": "2027-01-01T00:00:00Z", "step": {"peaks": peaks}}])
    assert frame.mixed_rates.tolist() == [False, True]
