package monitor

import (
	"net/http"
	"time"
)

// probeClient ignores proxy variables and keeps no connection open.
var probeClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}

// IsReady reports whether the node whose monitoring server listens on address is ready.
func IsReady(address string) bool {
	response, err := probeClient.Get("http://" + address + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
