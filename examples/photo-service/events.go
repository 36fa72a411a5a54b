package main

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	maxMessageBytes = 1 << 20
	maxClockSkew    = 5 * time.Minute
)

type eventMessage struct {
	Records []struct {
		EventName string
		S3        struct {
			Bucket struct{ Name string }
			Object struct{ Key string }
		}
	}
}

// serveEvents receives the notifications of photoBucket. It answers 200 only after its work, so Zalstore repeats a
// message if this process fails.
func serveEvents(ctx context.Context, thumbnails *thumbnailer, address, secret string) error {
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
	if err != nil || len(key) == 0 {
		return errors.New("WEBHOOK_SECRET is not the secret that 'zalstore target add' has printed")
	}
	go thumbnails.runListings(ctx)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || !isSigned(key, request.Header, body) {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if err := handleMessage(request.Context(), thumbnails, body); err != nil {
			log.Print(err)
			writer.WriteHeader(http.StatusInternalServerError)
		}
	})
	server := &http.Server{
		Addr: address, Handler: http.MaxBytesHandler(handler, maxMessageBytes), ReadHeaderTimeout: 10 * time.Second,
	}
	return server.ListenAndServe()
}

// isSigned reports whether a holder of key has signed body recently.
func isSigned(key []byte, header http.Header, body []byte) bool {
	timestamp := header.Get("Webhook-Timestamp")
	unixSeconds, err := strconv.ParseInt(timestamp, 10, 64)
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", header.Get("Webhook-Id"), timestamp, body)
	expected := "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	return err == nil && time.Since(time.Unix(unixSeconds, 0)).Abs() <= maxClockSkew &&
		hmac.Equal([]byte(expected), []byte(header.Get("Webhook-Signature")))
}

func handleMessage(ctx context.Context, thumbnails *thumbnailer, body []byte) error {
	var message eventMessage
	if err := json.Unmarshal(body, &message); err != nil {
		return err
	}
	for _, record := range message.Records {
		key, err := url.QueryUnescape(record.S3.Object.Key)
		switch {
		case err != nil || record.S3.Bucket.Name != photoBucket:
		case record.EventName == "zalstore:EventsLost":
			err = thumbnails.requestListing()
		default:
			err = thumbnails.updateThumbnail(ctx, key)
		}
		if err != nil {
			return fmt.Errorf("handle %s of key %q: %w", record.EventName, key, err)
		}
	}
	return nil
}
