package main

import "github.com/seamkv/seam/internal/base/trial"

func main() { trial.Report() }
