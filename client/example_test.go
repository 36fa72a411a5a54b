package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// getExampleCluster returns the in-process cluster of all examples, because each start takes 2 s.
var getExampleCluster = sync.OnceValues(func() (*clustertest.Cluster, error) {
	return clustertest.Start(clustertest.Config{CoordinatorCount: 1, VolumeCount: 3})
})

// connectToExampleCluster returns a client of a cluster that has the empty bucket "photos".
func connectToExampleCluster() (store *client.Client, stop func()) {
	cluster, err := getExampleCluster()
	checkError(err)
	store, err = client.New(client.Config{
		Coordinators: cluster.CoordinatorAddresses, Dialer: cluster.NewNetwork("client"),
	})
	checkError(err)
	checkError(store.CreateBucket(context.Background(), "photos"))
	return store, func() {
		ctx := context.Background()
		_, err := store.DeleteAllVersions(ctx, "photos", "", &client.DeleteAllVersionsOptions{Recursive: true})
		checkError(errors.Join(err, store.DeleteBucket(ctx, "photos"), store.Close()))
	}
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func Example() {
	store, stop := connectToExampleCluster()
	defer stop()
	ctx := context.Background()

	_, err := store.Put(ctx, "photos", "alice/cat.jpg", strings.NewReader("JPEG bytes"), &client.PutOptions{
		Headers: map[string]string{"content-type": "image/jpeg"},
	})
	checkError(err)

	object, err := store.Get(ctx, "photos", "alice/cat.jpg", nil)
	checkError(err)
	defer object.Close()
	fmt.Println(object.Size, object.Headers["content-type"])
	_, err = io.Copy(os.Stdout, object)
	checkError(err)
	// Output:
	// 10 image/jpeg
	// JPEG bytes
}

func ExampleReadConfig() {
	config, err := client.ReadConfig("cluster.json")
	checkError(err)
	store, err := client.New(config)
	checkError(err)
	defer store.Close()
}

func ExampleClient_Get_range() {
	store, stop := connectToExampleCluster()
	defer stop()
	ctx := context.Background()
	_, err := store.Put(ctx, "photos", "digits", strings.NewReader("0123456789"), nil)
	checkError(err)

	object, err := store.Get(ctx, "photos", "digits", &client.GetOptions{Offset: 2, Length: 3})
	checkError(err)
	defer object.Close()
	_, err = io.Copy(os.Stdout, object)
	checkError(err)
	// Output: 234
}

func ExampleClient_Put_compareAndSwap() {
	store, stop := connectToExampleCluster()
	defer stop()
	ctx := context.Background()
	first, err := store.Put(ctx, "photos", "album.json", strings.NewReader("[]"), nil)
	checkError(err)

	options := &client.PutOptions{Condition: client.Condition{IfMatch: first.ETag}}
	_, err = store.Put(ctx, "photos", "album.json", strings.NewReader(`["cat.jpg"]`), options)
	fmt.Println(err)
	_, err = store.Put(ctx, "photos", "album.json", strings.NewReader(`["dog.jpg"]`), options)
	fmt.Println(errors.Is(err, client.ErrPreconditionFailed))
	// Output:
	// <nil>
	// true
}

func ExampleClient_ListAll() {
	store, stop := connectToExampleCluster()
	defer stop()
	ctx := context.Background()
	for _, key := range []string{"bob/car.jpg", "alice/dog.jpg", "alice/cat.jpg"} {
		_, err := store.Put(ctx, "photos", key, strings.NewReader("JPEG bytes"), nil)
		checkError(err)
	}

	for object, err := range store.ListAll(ctx, "photos", "alice/") {
		checkError(err)
		fmt.Println(object.Key)
	}
	// Output:
	// alice/cat.jpg
	// alice/dog.jpg
}

func ExampleClient_CompleteUpload() {
	store, stop := connectToExampleCluster()
	defer stop()
	ctx := context.Background()

	upload, err := store.CreateUpload(ctx, "photos", "holiday.mp4", nil)
	checkError(err)
	var parts []client.Part
	for index, size := range []int{client.MinPartBytes, 100} {
		part, err := store.PutPart(ctx, upload, index+1, bytes.NewReader(make([]byte, size)), nil)
		checkError(err)
		parts = append(parts, part)
	}
	info, err := store.CompleteUpload(ctx, upload, parts, nil)
	checkError(err)
	fmt.Println(info.Size, info.PartCount)
	// Output: 5242980 2
}
